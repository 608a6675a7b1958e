# 6722: Ranks leave a primary that is only busy

State: open. Harm: stops. Found by the author of the pulses, and traced by the failover tester.

## How it showed

With 4,096 ranks and eight workers on four shared cores, eight epochs ended within 25 s because "some ranks do not reach their primary". There was no fault. 0.7.0 ends epochs for that reason too.
The author once saw it with 512 ranks in two processes. Two more runs of that did not stall, though one of them ended such an epoch.

## Cause

A primary sends its ranks a heartbeat on every fourth tick, however long its ticks take. A rank that has missed them for 7.5 s complains firmly, and the scheduler then moves it whatever the primary has measured.
A move wakes every rank, which takes more of the same cores. We logged one firm complaint that was upheld. We did not trace the other moves, some of which came by another path.

## Fix

None yet. A primary could time those heartbeats by the clock. Ranks that are awake would also have to become cheaper.

## Test

`test_pulses.py::test_a_busy_worker_keeps_its_ranks_however_late_its_heartbeats_to_them_are` is an expected failure.

## Cost

Steps are late or skipped until the cores have room.

## What did not work

The allowance of [6721](6721-busy-workers-are-evicted-one-after-another.md) only covers complaints that are not firm.
