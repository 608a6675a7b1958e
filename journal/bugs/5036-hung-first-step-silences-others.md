# 5036: A job whose first step hangs silences other jobs for about 20 s or more, and costs them steps (caused by the fix of 4413)

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

On two workers of 4 GB, with steps of 256 bytes, jobs hung in their first `apply`. An alert of the same priority, submitted 3 s later as a job of its own, had no result for 21 s beside one hung job, 17 s beside two, and 37 s beside three, when it also skipped 37 steps. In one job with four hung and six healthy analyses, healthy ones waited up to 40 s, and all skipped 16 steps. The last release, `b4ebbfcf`, had results within 1 s and no skip in those last two. That is against O7 and G6 (the hung ones are suspended after about 20 s, and cost the others no step). It showed in 3 of 3 runs with the later submit, and in 1 of 3 where all began together. The control, which hangs in the second step, passes.

Slow first steps queue too: 16 calls of `apply` that each sleep 4 s gave their first results in four waves, the last after 17 s.

## Cause

An executor that has repaid one batch of its first step claims twice `guess_bytes`, which with up to 16 executors is the whole share for tasks (worker/execution/scratch.py, `_claims_before`). `watch` shrinks a long task's *loan* to what it is seen to take, but `loans | claims` lets the guessed claim override that. Each claim is then voided only after a wait of 20 s, one at a time.

## Fix

A claim stands for what a step holds between its batches, and the compiler knows those values. So a first step claims that estimate, and nothing if it is no larger than an idle executor.
Only its loan is still a guess, which gives way to a measurement after half a second.

## Test

`test_a_small_first_step_that_hangs_holds_up_no_other` in `tests/unit/worker/test_scratch.py`. It fails without the fix.
The bug also failed `test_a_job_that_is_behind_and_not_lower_is_named_for_the_skips` in about one run of three.

## Cost

Large objects that an analyst's function returns have no claim during the first step, since the compiler does not know their size.

## What did not work

"Unknown means the most" was applied to a size that was not unknown. The notes on 4413 had asked for a test of a first step that hangs, and the fix went in without one.
