# 6722: Ranks leave a primary that is only busy

State: fixed. Harm: stops. Found by the author of the pulses, and traced by the failover tester.

## How it showed

With 4,096 ranks and eight workers on four shared cores, eight epochs ended within 25 s because "some ranks do not reach their primary". There was no fault. 0.7.0 ends epochs for that reason too.
The author once saw it with 512 ranks in two processes. Two more runs of that did not stall, though one of them ended such an epoch.

## Cause

A rank that has missed its primary's heartbeats for 7.5 s complains firmly, and the scheduler moved it whatever the primary had measured. A complaint made in a lobby never reached the primary at all.
A move wakes every rank, which takes more of the same cores. With hundreds of bridges in one process, the heartbeats had come and were not read: that is [6960](6960-a-rank-ticks-while-its-mail-lies-unread.md).

## Fix

Every complaint goes to the primary. One that has lately left out heartbeats upholds it only if it misses those ranks too, by its own ticks. See [the design](../excuses.md).

## Test

`test_pulses.py::test_busy_workers_keep_their_work_and_their_ranks_however_late_their_heartbeats_are`, and `test_ranks_that_are_cut_off_from_a_busy_primary_get_another`.

## Cost

A complaint made in a lobby takes up to 0.4 s longer. While a primary's turns take over a second, a path that fails only towards its ranks is not avoided.

## What did not work

The allowance of [6721](6721-busy-workers-are-evicted-one-after-another.md) only covers complaints that are not firm.
