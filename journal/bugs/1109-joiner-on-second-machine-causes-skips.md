# 1109: A worker joins from a second machine, and a running job skips

State: open. Harm: stops. Found by the tester of the workers' fixes. It is a cost of the fixes of [104](104-unequal-memory-one-machine.md) and [408](408-machine-loss-overfills.md), and 0.5.0 does not have it.

## How it showed

Four workers of 400 MB on one machine ran a lag of 13 steps of 16 MB with no skip. A like worker joined from a second machine, and only 64 of the last 80 steps were accepted. The skips say that the analysis is behind.

## Cause

All second copies go to the other machine as long as a single step fits there. The lone joiner then holds the whole lag, and the plan has room for 1.8 steps where it had room for 4. With two joiners it is 4.1.

## Fix

None. To survive the loss of the first machine, the joiner must hold a copy of everything. So one of two promises has to give, and losing accepted steps is worse than skipping. The changelog has the upgrade step.

## Test

`test_a_lone_worker_on_a_second_machine_leaves_a_long_lag_its_room` in `tests/unit/scheduler/test_budget.py` is expected to fail.

## What did not work

Keeping both copies on the first machine while the second would narrow the window was not built. It would bring 104 back.
