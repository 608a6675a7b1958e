# 313: A restart follows the mistaken run

State: fixed. Harm: wrong. Found by the operator tester.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

A run forgot `first_step=10`, and marked a checkpoint for step 10 itself. The right restart went on from that run's state: 155 for 55. That happened without `time=`, and with it if the time step shrank or the first time repeated the checkpoint's.

## Cause

Where nothing told two runs apart, the later was taken. The same gave one member of a scan another's state, although both had names.

## Fix

A restart [never guesses its parent](../parent-runs.md). Without times or names, a forgotten `first_step` and a new start send the same calls, so no choice is right for both.
The analyses now start afresh and say so, and both states stay for `adopt`.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_a_forgotten_first_step_leaves_a_doubt_only_if_it_comes_as_far` in `tests/cluster/campaign/test_campaigns.py`.

Up to 0.7.0: `test_a_restart_follows_neither_of_two_runs_that_gave_no_times_and_keeps_the_states_of_both` in `tests/unit/campaign/test_lineage.py`,
and `test_the_clock_tells_a_forgotten_first_step_from_a_new_start` in `tests/cluster/campaign/test_campaigns.py`.

## Cost

A campaign that is begun again in its old directory, with the same times and no new name, needs `adopt` at its first restart.

## What did not work

Taking the earlier run passes the tester's case, but is wrong for whoever did start over, and the second run has probably overwritten the simulation's own checkpoint. The restart's first time comes only after the state is chosen, and without `time=` it is 10 either way. So choosing again at the first step, which fixes [1028](1028-mistake-with-a-successor.md), does not help here.
Version 0.6.0 took the later run with a warning, because starting afresh would have cost a state for good. `adopt` has removed that objection.
