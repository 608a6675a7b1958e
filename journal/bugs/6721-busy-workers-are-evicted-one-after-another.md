# 6721: Busy workers are evicted one after another

State: fixed. Harm: stops. Found by the author of the pulses, and traced by the failover tester.

The fix below has been replaced by [excuses](../excuses.md), and its test by those of 6722.

## How it showed

The study's `growth.py` ran 4,096 ranks and eight workers on four shared cores, without a fault. In 70 s it never began, and healthy workers lost their work 15 times. In 0.7.0 it did not begin either, and they did 19 times.

## Cause

The timeouts grow with the round trips, but a worker times those in its own ticks. A busy worker's ticks are as late as its messages, so it measured nothing, while its heartbeats came seconds apart.
Each eviction then gave the others more ranks to take up.

## Fix

The time by which work delays a worker's own heartbeat counts as a round trip. It is read from the kernel's count of running and of waiting for a core, so a pause earns no patience.

## Test

`test_pulses.py::test_a_worker_that_has_lately_been_busy_gets_longer_to_answer`. It sets the measure by hand, so only the script above has checked the reading of the kernel's count.
In one run of 60 s, that script began after 15 s and evicted nobody. The machine's load differed from run to run. Its ranks were still moved, which is [6722](6722-ranks-leave-a-busy-primary.md).

## Cost

A worker reads one small file in each tick. Once its heartbeat has been 0.6 s late, its pulse does not count for 30 s, and its silence takes 2.7 to 7.5 s to move its work.

## What did not work

The first version counted only the longest single tick. It evicted nobody in two runs, but they never began. Four ticks of 0.4 s each make a heartbeat overdue, and earned nothing.

Letting a pulse vouch for its sender was not built. Only four workers watch each pulse, so it says nothing of a cut between two others.
