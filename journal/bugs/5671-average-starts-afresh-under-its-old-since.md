# 5671: An average starts afresh in silence, if the restart's time passes over a run whose clock is ahead

State: fixed. Harm: wrong. Found by the fixer `states`, a model, while it worked on 4213.

## How it showed

A run puts steps 0 to 9. The next says `first_step=5` by mistake, and puts steps 5 to 9 at the times 10 to 14. The right restart at step 10 follows the first run, as its time shows. But its `time_average` at step 12 was `ok` 11 for 6, with `since=0` and no `reason` (G7). That was on real processes.

## Cause

Until the first time has told, a pipeline lists the likeliest run's state as its origin. The task driver compared the first step's time with that state's, found it behind, and ran the step from the initial state, for which it need not wait.
The coordinator did wait for the true origin. There the step was not behind, so it took the new state for the old one's successor.

## Fix

`clocks.starting_state` finds no step behind while the origin is unsettled. The step thus waits for the resumed state, and is judged by that.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_an_average_goes_on_from_the_true_run_though_a_later_ones_clock_is_ahead` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: `test_an_average_goes_on_from_the_true_run_though_the_likelier_ones_clock_is_ahead` in `tests/cluster/campaign/test_coverage.py`.

## Cost

None.

## What did not work

The first guess was that the workers had kept the state which they had read ahead. They do read it again.
