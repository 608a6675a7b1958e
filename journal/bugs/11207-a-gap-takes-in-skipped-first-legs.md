# 11207: The gap before a restart also names the steps of its skipped first legs

State: open. Harm: promise. Found by seed 1100509 of [the generator](../one-generator.md), at `4d336367`.

## How it showed

A recipe was not ready in a run of the steps 89 to 91, nor in the next run's legs up to step 105, and it skipped 106 to 108. Its values then said "the value lacks steps from 89 to 108".
The values were right, and they do lack all those steps. But from step 92 on each has a `skipped` result in the same run, so the gap should have ended at 91.

## Cause

`Origins._restore_sources` carries a state over a run's legs without a program only if that state is exact for the run's first step. Otherwise `restore_sources.beginning_at` counts every step from the state up to the present leg as left out.

## Fix

None was tried, since it was found five minutes before the release's last changes. The state could get its true gap first, and then be carried over those legs. The first `reason` would still have to say that steps are left out.

## Test

`test_the_gap_before_a_restart_does_not_take_in_a_first_leg_that_was_skipped` in `tests/simulated/jobs/test_borders.py` is an expected failure. It passes if the restart leaves no gap.
