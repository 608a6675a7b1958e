# 1109: A worker joins from a second machine, and a running job skips

State: fixed. Harm: stops. Found by the tester of the workers' fixes. It is a cost of the fixes of [104](104-unequal-memory-one-machine.md) and [408](408-machine-loss-overfills.md), and 0.5.0 does not have it.

## Since [the ledger](../ledger.md)

Second copies move to the joiner only if the reservations fit there. In the case they do not, so the job skips nothing, both copies stay on the first machine as before the join, and the status is `degraded` with the reason. The test passes.

The sections below tell how things stood before that.

## How it showed

Four workers of 400 MB on one machine ran a lag of 13 steps of 16 MB with no skip. A like worker joined from a second machine, and only 64 of the last 80 steps were accepted. The skips say that the analysis is behind.

## Cause

All second copies go to the other machine as long as a single step fits there. The lone joiner then holds the whole lag, and the plan has room for 1.8 steps where it had room for 4. With two joiners it is 4.1.

## Fix

None. The changelog has the upgrade step.

This entry first said that no fix is possible. With workers on two machines, accepted steps must survive the loss of either, and after the loss of the first the joiner is the whole cluster.
It must then hold the lag, which is 208 MB, and every step under way, in its 236 MB for input. That is 1.8 steps.

A second look found a gap in that. The joiner must hold the lag and **one** step. The others under way are `pending`, so their ranks still have them, and could send them one at a time.
They are all sent at once only because nothing can hold an admitted step back. The same gap is what remains of [1301](1301-uneven-backlog-overfills-a-worker.md).

## Test

`test_a_lone_worker_on_a_second_machine_leaves_a_long_lag_its_room` in `tests/unit/scheduler/test_budget.py` is expected to fail.

## What did not work

Keeping both copies on the first machine while the second would narrow the window was not built. It would bring 104 back.

Holding admitted steps back on the ranks was designed, and not built. It changes the path of every failover, and needs a second measure of room beside the one that admits second copies.
It also has a price. An analysis that hangs would then hold four steps where it holds one, with no room for their second copies. Its equals would have no buffer left, and more steps would be open to [114](114-suspended-analysis-loses-steps.md).
