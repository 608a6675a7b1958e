# 10600: In a full pool, a machine that is cut off stays its members' home

State: partly fixed. Harm: lost. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

Three members filled three machines of two places. One machine was cut off from the network, but reached the folder. The member whose home it was went on with its other worker, and none of its states was saved.
At the time limit, 188 of its 190 accepted steps were in no saved state. None was lost if that machine was killed instead, or if the others had room.

With four places on that machine and one on each other, both members had their home there. They finished, kept their places on the sound machines, and a third waited until the cut had healed.

## Cause

This is what the fix of [8505](8505-cut-off-machine-is-given-members.md) leaves. Without room, `mended` in `pool/seating.py` keeps the worker on the machine that is cut off, and `_home_of` keeps any home that has a worker.
So the recorder, and the agent that would stop the cluster, stay where they cannot reach it.

## Fix

Each agent says which of its clusters do not answer it. A home that is cut off and does not hear its cluster moves to a worker's machine that is not cut off. It needs no place there.

The first try moved every home that was cut off ([patch](10600-home-prefers-a-sound-machine.patch)). It cured the case, but lost as much where the ranks were behind the cut, and the cluster went on there.
These are the accepted steps in no saved state, on a busy machine. With the ranks behind the cut, the time limit came 45 s into it.

| Ranks | Home | Before | First try | Fix |
|---|---|---|---|---|
| With most machines | Cut off | 127 | 0, 0 | 0, 0, 0 |
| Behind the cut | Cut off | 0, 0 | 249, 248 | 0, 0, 0 |
| Behind the cut | With most machines | 250, 250 | 249, 249 | 249, 248, 249 |

## What is left

The last row is the mirror of this bug. The home would have to follow its cluster behind the cut, which belongs with [10601](10601-a-member-is-moved-from-the-side-that-serves-it.md).
The tester's variant with four places on the machine that is cut off was not run again.

## Cost

One turn without an answer moves the home for good. So a cluster that goes on behind the cut may lose its recorder if its scheduler there stalls or is replaced, as in the first try. That is from reading.

## Test

`test_in_a_full_pool_a_home_moves_only_if_it_is_cut_off_from_its_cluster` in `tests/unit/pool/test_seating.py`. `tests/known/cases/cut_off_pool_machine.py full` passes now, and `behind` is expected to fail.
