# 3205: A checkpoint just before a redistribution serves no restart

State: fixed. Harm: lost. Found by the physicist tester.

## How it showed

A simulation marked a checkpoint and then redistributed, as one does whose two intervals share a multiple. After two more legs, a restart from that checkpoint started afresh.

## Cause

The new leg began with the checkpoint's state, so it listed that state as its own, and that entry replaced the old leg's. The restart followed the old leg, and so looked at no later one.
An analysis of every n-th step met the same fate whenever its next step lay in a later leg.

## Fix

A restart's ancestry has all legs of the run that it follows, each up to the restart's first step (`snapshots.predecessors`).

## Test

`test_a_checkpoint_at_the_end_of_a_leg_serves_a_restart_after_any_number_of_legs` in `tests/simulated/jobs/test_redistribution.py`.

## Cost

None that was measured.

## What did not work

Having rank 0 forget its checkpoints at a redistribution was rejected on paper. An analysis of every n-th step would never hear of them.
