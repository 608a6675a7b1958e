# 10600: In a full pool, a machine that is cut off stays its members' home

State: fixed. Harm: lost. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

Three members filled three machines of two places. One machine was cut off from the network, but reached the folder. The member whose home it was went on with its other worker, and none of its states was saved.
At the time limit, 188 of its 190 accepted steps were in no saved state. None was lost if that machine was killed instead, or if the others had room.

With four places on that machine and one on each other, both members had their home there. They finished, kept their places on the sound machines, and a third waited until the cut had healed.

## Cause

This is what the fix of [8505](8505-cut-off-machine-is-given-members.md) leaves. Without room, `mended` in `pool/seating.py` keeps the worker on the machine that is cut off, and `_home_of` keeps any home that has a worker.
So the recorder, and the agent that would stop the cluster, stay where they cannot reach it.

## The first fix

Each agent says which of its clusters do not answer it. A home that is cut off and does not hear its cluster moves to a worker's machine that is not cut off. It needs no place there.

The first try moved every home that was cut off ([patch](10600-home-prefers-a-sound-machine.patch)). It cured the case, but lost as much where the ranks were behind the cut, and the cluster went on there.
These are the accepted steps in no saved state, on a busy machine. With the ranks behind the cut, the time limit came 45 s into it.

| Ranks | Home | Before | First try | First fix |
|---|---|---|---|---|
| With most machines | Cut off | 127 | 0, 0 | 0, 0, 0 |
| Behind the cut | Cut off | 0, 0 | 249, 248 | 0, 0, 0 |
| Behind the cut | With most machines | 250, 250 | 249, 249 | 249, 248, 249 |

The last row is the mirror of this bug. A pool of two machines had it too, since neither of them ever counts as cut off. And one turn without an answer moved a home for good.
The last tester of the operator's tools showed both without a full pool, as 11100 and 11101: 131 to 148 steps were unsaved on two machines, and 116 or 117 on three. Its script passes with the fix below.

## Fix

The first fix guessed where the cluster was from who did not hear it. But the cluster's own log names the workers that serve it, and both sides of a cut can read that.
Each agent already dials the others, and now says which it has missed. While any machine misses another, the planner reads the clusters' logs. A home that no serving machine reaches gives way to one that serves, even if that is leaving. That replaces the first fix's rule.
[10601](10601-a-member-is-moved-from-the-side-that-serves-it.md) keeps the workers there too.

The tester's case now has no unsaved step, with the ranks on either side. Just before the fix, it had 128 with the ranks behind the cut.
The tester's variant with four places on the machine that is cut off was not run again.

## What did not work

The second try read only the logs of clusters with a machine that was cut off, or a home that did not hear them ([patch](10600-logs-of-doubtful-clusters.patch)). It passed every case of this bug, and its own test with two machines.
But 11100's script still lost 22 to 102 steps in five of seven runs. Once the home had moved, nothing was in doubt. If the time limit then reached the serving machine first, the planner moved the member to the other, and the recorder with it.
With the fix, that script lost nothing in six runs.

Each agent could ask every cluster that it has a worker of. That costs a client for each, and a scheduler that has been deposed still answers for a while.
The home could read the log, and say what it has found. But then nobody says it while the home moves, and the planner would move the member in that gap.

## Cost

While a cut lasts, the planner lists and reads one small folder for each member, up to twenty times a second. That was not measured on a large pool.
A time limit that comes in the first seconds of a cut must wait until a dial has failed, and the recorder has moved.

## Test

`tests/promises/short/test_pools.py` cuts a real network under a full pool, with the ranks on either side, and under a pool of two machines. The full pool with the ranks behind the cut failed before the fix, and so did the pool of two.
`test_in_a_full_pool_a_home_moves_only_to_where_its_cluster_goes_on` in `tests/unit/pool/test_seating.py` replaces the test of the first fix's rule.
