# 8035: Damage on all the ranks' links gives no result, and the status blames an overload

State: fixed. Harm: promise. Found by the tester of memory, a model.

## How it showed

With a flipped bit in each 500 kB, and pieces of 2 MB, no result came in 80 steps. The status said `overloaded`, and "check the links of its ranks, or read less". Only the column `damaged` showed the cause. Damage on the links to one worker of three cost one step.

## Cause

`client/status/diagnosis.py` gives its advice for a busy link, and nothing treats a rank as cut for damage. This was read in part.

## Fix

A worker tells the status which ranks' pieces have come damaged on every try, and the status names those ranks and the damage before any other cause. It did so in three of three runs of the tester's case.
There is still no result, since the rank is cut off from every worker, as the guarantees define it. Smaller pieces on a retry might get through, and were not tried.

## Test

`test_a_link_that_damages_every_try_is_not_called_slow` in `tests/unit/client/test_diagnosis.py`, and the last test of `tests/simulated/recovery/test_evidence.py`.
