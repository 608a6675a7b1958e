# 6402: A capture that still lacks later steps is lost at the time limit

State: fixed. Harm: lost. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

Two captures with `after=60` had begun when the whole allocation got SIGTERM. The recorder saved the states and rows, and then waited until it was killed. Neither capture was on disk. With `after=0` both were.

## Cause

A capture is saved once it is whole. It passes over skipped steps, and a cluster whose workers all retire skips every step.

## Fix

Once the recorder has had the signal, all workers retire, and the analysis has no open step, its captures are saved with the steps that they have. That is what happens at the end of a run too.

## Test

`test_a_capture_that_can_get_no_further_step_is_saved_with_those_it_has` in `tests/cluster/campaign/test_sigterm.py`.

## Cost

None. The capture is still lost if the kill comes before the simulation has put the steps that were offered, or if the recorder gets no signal.
