# 1682: A dying machine's last placement forfeits what the other still holds

State: partly fixed. Harm: lost. Found by the lead, in the simulator. Neither the bug nor the fix has been shown on real processes.

## How it showed

The workers were on two machines. One worker got SIGTERM, and a quarter of a second later the other machine, with the scheduler, was cut off. That scheduler began an epoch on its own machine alone, and then the machine died.
Its `Install` still reached the leaving worker, which was benched in it. The next scheduler forfeited every state and the published results, although the workers of the first machine held them all.

## Cause

A new scheduler builds on the newest placement that any worker reports (`newest_of`). Both coordinators of that one are dead, so `resumed` finds nobody who knows what was published.
A benched worker passes the placement on, but its results count for nothing.

An attack on the first fix showed a second cause, [1821](1821-leaver-released-in-doubt.md). If the leaving worker heard the cut-off scheduler for some seconds more, that scheduler let it go, since all copies were in their places. Those were all on the cut-off machine.

## Fix

An epoch that begins in doubt publishes nothing until a rank comes to it. So if no serving worker reports such a placement, the new scheduler asks the ranks whether they are still with an earlier one.
If all are, they also promise never to follow it, and each pipeline goes on from that placement's own `resume` (`Takeover.never_began`). A silent rank is awaited, or given up by an operator.
The doubt also ends if the missed workers are dead, so one of those must have reported.

A worker whose handover has stalled is no longer let go while the epoch is in doubt.

## Test

`tests/simulated/recovery/test_lost_workers.py` has the machine die at once or after 5 s, and with a paused rank. Those three fail without the fix. A fourth shows that the state is still forfeited if a rank came. A fifth, with a dead rank, is expected to fail.

A throwaway sweep of 90 such stories varied the workers, the leaver, the timing, silent deaths, paused ranks and a second restart of the scheduler.
In 61 of them no rank could reach the cut-off machine. Of those, 32 failed before, 13 with the first rule alone, and none with both.

## Cost

A leaving worker that reaches only the scheduler stays until a rank has come to the new epoch, or the missed workers are dead or back.

## What remains

The state is still forfeited if a rank went over to the cut-off machine, which then served alone. It is also forfeited if a rank has ended and so cannot answer, or if no other worker of the leaver's machine reports. In each case the dead machine may have published.
The other 29 stories, in which ranks could reach that machine, were not judged one by one. Of them, 25 failed before and 24 after.

## What did not work

Simply ignoring a placement that only benched workers report was rejected on paper. Its machine may really have gone on with the ranks, and published.
So was taking one rank's word: another may have come, and the epoch could then commit the steps that it already held.
Going back to the placement before proved needless, as the newer one says where each pipeline resumed.
