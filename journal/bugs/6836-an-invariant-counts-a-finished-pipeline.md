# 6836: The invariant of priorities counts a pipeline that has finished its run

State: fixed. Harm: promise, in the checks alone. Found by [the generator](../one-generator.md), with seed 93012 and `--on legs replacements`.

## How it showed

The simulator said that steps 121 to 136 were "offered past a higher priority". The run had ended before step 105, and every analysis had each accepted step.

## Cause

The scheduler goes on making offers from the ranks' `close` until they have left, though no rank can put those steps.
It leaves out a pipeline that has committed every step up to the run's end, as the higher one had. The invariant still counted that pipeline as asking.

## Fix

The invariant complains unless all the higher pipelines in question have committed the whole of an ended run. For a step that can still be put, it is unchanged.

## Test

`test_an_offer_passes_a_higher_priority_only_if_that_has_steps_of_its_run_left` in `tests/simulated/jobs/test_offers.py`. The planted bug beside it is still found.

## What did not work

Making no offers after the end was not built. The same round suspends the hung pipelines that are in the way, so it could change how a run closes, for no gain to a user.
