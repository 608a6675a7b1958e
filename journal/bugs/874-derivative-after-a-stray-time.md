# 874: After a stray time, a derivative takes its slope against that time

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

With the times 0, 1, 2, 0, 4, step 3 is rightly `failed`. Step 4 is then `ok`, with the change since step 3 divided by 4. With
`order=2`, one repeated time fails two steps.

## Cause

A lag counts failed steps, and a leased one still has their pieces and times. Nothing tells a stray time from the first of a new
clock, after which that slope is right. A repeated time lies in two steps' polynomials, so neither exists.

## Fix

A step is `failed` if its interval starts at a time that went back, and ends beyond the time before that. A new clock that stays
behind the old one keeps its slopes, as it keeps a `time_average`. Each executor remembers the times of 16 steps beyond its lease, also
across epochs, and a task gives the derivative the time before its interval. Where lags are carried, the step is `warmup` as before.

When the time goes back, the coordinator notes the step before in the analysis' watermark (`Turn`), for as long as the stray step is lagged to. Every new executor is given those times.
The watermark is committed with each result and is in the run state, so this holds after a crash or a failover, on workers that have just joined, and while a run drains. It lists the last 16.

Two times in a row that lie behind and advance are a new clock, as for `time_average`, and the next slope is taken against the second. So it is against a repeated time, since a simulation may put two steps at one time.
A stray time that does not go back cannot be known on its own step, since 0, 1, 2, 100 are also the times of a simulation that takes a long step.

## Test

`test_a_derivative_takes_no_slope_against_a_stray_time` and the three tests after it, in `tests/unit/graph/test_rates.py`.
`test_a_new_executor_is_told_the_time_before_a_stray_one` is in `tests/unit/worker/test_pipeline.py`.

`test_time_that_does_not_advance_fails_that_step_alone` had the times 1, 0.5, 2, and expected `ok` for the last. They are now 1, 0.5, 0.75.

## Cost

A simulation that truly goes back, and passes its old time with the next step, loses that slope too.

## What did not work

At first every worker remembered the last 128 times that had expired. Those never reached a worker that joined, nor an executor of a draining run.

These were rejected on paper. A carried gate would give every derivative state, so that it could no longer share work.
Checking the interval before through a lag would lease one more step of the field. A mark from rank 0 would outlast any worker, but
rank 0 compares with its previous put and not with the analysis' previous step. With times that go back within each cycle of
substeps, an analysis of every nth step would then never have a value.
