# 1682: A dying machine's last placement forfeits what the other still holds

State: fixed. Harm: lost. Found by the lead, in the simulator. Neither the bug nor the fix has been shown on real processes.

## How it showed

The workers were on two machines. One worker got SIGTERM, and a quarter of a second later the other machine, with the scheduler, was cut off. That scheduler began an epoch on its own machine alone, and then the machine died.
Its `Install` still reached the leaving worker, which was benched in it. The next scheduler forfeited every state and the published results, although the workers of the first machine held them all.

## Cause

A new scheduler builds on the newest placement that any worker reports (`newest_of`). Both coordinators of that one are dead, so `resumed` finds nobody who knows what was published.
A benched worker passes the placement on, but its results count for nothing.

An attack on the first fix showed a second cause, [1821](1821-leaver-released-in-doubt.md). If the leaving worker heard the cut-off scheduler for some seconds more, that scheduler let it go, since all copies were in their places. Those were all on the cut-off machine.

## Fix

A half of the machines begins no epoch until one of the workers that are to serve reaches a rank, or [the leadership log](../leadership.md) has been within its reach for 10 s with no other claim. So that placement is never made.
A machine that did reach a rank has gone on alone, and its death is then a second fault, which forfeits the states.

## Test

`tests/simulated/recovery/test_lost_workers.py` has the machine die at once, after 5 s and after 45 s, with a paused rank, and with a dead one.

## Cost

With two machines and a solver that holds the GIL, a failover waits for the next `put`, or for 10 s.

## What did not work

The first fix had the successor ask every rank whether it had come to that placement. A rank that had died could not answer.
Simply ignoring a placement that only benched workers report was rejected on paper. Its machine may really have gone on with the ranks, and published.
So was taking one rank's word: another may have come, and the epoch could then commit the steps that it already held.
Going back to the placement before proved needless, as the newer one says where each pipeline resumed.
