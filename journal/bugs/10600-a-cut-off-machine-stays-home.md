# 10600: In a full pool, a machine that is cut off stays its members' home

State: open. Harm: lost. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

Three members filled three machines of two places. One machine was cut off from the network, but reached the folder. The member whose home it was went on with its other worker, and none of its states was saved.
At the time limit, 188 of its 190 accepted steps were in no saved state. None was lost if that machine was killed instead, or if the others had room.

With four places on that machine and one on each other, both members had their home there. They finished, kept their places on the sound machines, and a third waited until the cut had healed.

## Cause

This is what the fix of [8505](8505-cut-off-machine-is-given-members.md) leaves. Without room, `mended` in `pool/seating.py` keeps the worker on the machine that is cut off, and `_home_of` keeps any home that has a worker.
So the recorder, and the agent that would stop the cluster, stay where they cannot reach it.

## Fix

None was tried. A home needs no place, so it could move to a worker's machine that is not cut off. That is wrong where the cluster goes on behind the cut, as in [10601](10601-a-member-is-moved-from-the-side-that-serves-it.md).

## Test

`tests/known/cases/cut_off_pool_machine.py full` is expected to fail.
