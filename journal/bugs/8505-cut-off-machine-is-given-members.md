# 8505: A pool's machine that is cut off, but reaches the folder, is given new members

State: partly fixed. Harm: stops. Found by the tester of pools, a model.

## How it showed

A new member was seated on it, stayed `starting` with no remark, and skipped all 375 steps, although two other machines had room. A running member whose home it was stayed `degraded`, with 17 of 468 accepted steps recorded. In an earlier try all were recorded once the cut had healed.

## Cause

`PoolFolder.machines` judges life by a file's age alone, and `Home.turn` opens a cluster only with all its workers. This is from reading.

## Fix

Each agent holds a port without listening on it, and dials those of the others once a second (`pool/reach.py`). A refusal shows that the network leads there, even while that agent is paused.
A machine is cut off once it has missed half of the pool for 10 s, while another reaches most of it. The planner treats it as one that is leaving: it gets no newcomers, and its members move as far as there is room.

A member that came in those 10 s, and got its home on that machine, was never served. It was moved, but its new scheduler waited for the one worker that the cluster had had.
Now the planner leaves such a cluster where it is, and its home stops it, so that the member gets another. The scheduler refuses that stop if a run has come meanwhile.
The test is `test_a_member_that_is_seated_before_the_cut_is_noticed_gets_another_cluster`, and it failed before.

## Test

`test_a_machine_that_does_not_reach_the_others_says_so` in `tests/cluster/pool/test_troubles.py`, `tests/unit/pool/test_reach.py`, and `test_a_machine_that_is_cut_off_gets_no_newcomer_and_its_members_move`. The tester's case passed in network namespaces, and the running member had moved too.
That case is now `test_a_new_member_is_served_by_the_machines_that_are_not_cut_off` in `tests/promises/short/test_pools.py`, which fails if the planner ignores the cut.
[10600](10600-a-cut-off-machine-stays-home.md) and [10601](10601-a-member-is-moved-from-the-side-that-serves-it.md) came of this fix. `tests/known/cases/cut_off_pool_machine.py` has a pool of two machines, and is expected to fail.

## Cost

Each agent sends one dial a second to each other machine, and reads its file. That was not measured on a large pool.
In a pool of two machines neither can be blamed, so a cut between them still holds up new members.

## What was weighed

The clusters' own verdicts need no new dials, but the two sides of a cut call each other silent, and an idle machine has no cluster. A newcomer would have tried pair after pair of machines, for 10 s each.

In a pool of two machines, a home could open a cluster with the one worker that it reaches. That was not built. It would serve the member only if its ranks reach that side, which nobody knows before they have joined, and the member would begin with one copy.
A full fix needs the ranks to say which machines they reach.
