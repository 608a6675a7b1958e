# 2921: Of several workers that hang, all but one keep a rank

State: fixed. Harm: stops. Found by the night tester.

## How it showed

An analysis' tasks hung on one machine of three, as on a dead mount. The scheduler's log said that each of its four workers "gets 0% of a share", but three of them kept a rank.
The analysis was suspended after 36 s, and stayed so until the mount was mended. It skipped 24 of 37 steps. Nothing was lost.

## Cause

`assignment.primaries` moved ranks from the worker with the most load to the one with the least. Once one relieved worker had given up its ranks, it had the least.
The next one's last rank was no better off there. Since their weights were equal, that was taken to mean that no worker could take it.

Every test of slow and hung workers had made only one worker ill at a time.

## Fix

Takers are compared by the load that they would have with the giver's smallest rank. If the best of them has no room, none has. Among equal weights the choice is the same as before.

## Test

`test_each_of_several_slow_workers_gives_up_its_only_rank` in `tests/unit/scheduler/test_placing.py`, and `test_workers_that_hang_together_all_give_up_their_ranks` in `tests/simulated/placement/test_capacity.py`.
On real processes, all four workers now gave up their ranks after 12 s ([a-night-alone.md](../a-night-alone.md)).
