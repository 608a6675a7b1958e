# 10601: A pool moves a member away from the side of a cut that serves it

State: fixed. Harm: stops. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

A member's ranks were cut off together with one of three machines, whose worker went on alone. The pool then moved the member. From about 20 s into the cut, every step was skipped until it healed. No accepted step was lost.
Before the fix of [8505](8505-cut-off-machine-is-given-members.md), whose entry names this as a cost, the steps were accepted. They are in a pool of two machines too.

It also showed, in one run of two, while the ranks reached all three machines, and only the way between those was cut.

## Cause

The planner moves every member from a machine that is cut off, whichever side its cluster goes on at. The retiring worker has the only copies, and takes no more steps. The new workers cannot reach it.

## Fix

A member keeps its workers if its cluster's log names only machines that are cut off, and its home joins them ([10600](10600-a-cut-off-machine-stays-home.md)).
It is still moved if its ranks have lost that cluster, which rank 0 already says through the folder, by asking for a place. So `--lost-timeout` can still give those workers up.

## Cost

Such a member keeps its places on the other side, where its workers are of no use until the cut heals.

## Test

`test_a_member_that_is_cut_off_with_one_of_its_workers_goes_on_there_and_is_saved` in `tests/promises/short/test_pools.py`, which failed before the fix, and `test_a_member_stays_behind_a_cut_for_as_long_as_its_ranks_reach_it_there` in `tests/unit/pool/test_seating.py`.
The tester's case passed too.
