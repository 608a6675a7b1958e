# 1342: A rank's later death lets a replaced scheduler publish

State: fixed. Harm: wrong. Found by the tester of the fixes to membership.

## How it showed

One of two machines, with the scheduler, was cut off from everything, the contact file included. All ranks stayed with a successor, which published eight steps.
Then a rank's machine rebooted, and the cut healed towards that machine only. The old side published seven or all of those steps again, with other values, to an analyst beside it.

That happened in two runs of two, and in two of six where the rank was only killed. The case passes if nothing heals, if no rank dies, or if the whole cut heals.
It passed before the fix of [1088](1088-lost-node-with-a-rank-stops-results.md). 0.5.0 publishes other values too.

## Cause

Since that fix, one dead rank ends a lone machine's doubt (`Admission.review_doubt`), because a successor needs every rank to have stayed. But a rank can stay first, and die afterwards.
Its notice that it has moved is then lost with its socket, and the old worker sees only a reset.

## Fix

A death must show that the rank died before it could stay with a successor. It now ends the doubt only if both of these hold:

- The scheduler has since read its contact file, and found it still its own (`Scheduler.led_at`). A successor that writes it later needs every rank to stay, and one is dead.
- The rank's machine was still answering when its link closed (`RankSummary.died`). Otherwise its notice that it has moved may be lost.

The doubt also ended once all ranks were gone, and with the next epoch after that. The same rule now covers both. Giving the ranks up still ends it, as does another simulation that takes their place.

## Test

Both tests in `tests/simulated/recovery/test_replaced_side.py`, one for each condition. The tester's cases `reboots` and `dies` pass, in one run each, and so does the case of 1088.

## Cost

If one of two machines is lost with a rank, and the launcher kills the others, results wait up to 2 s longer. If the contact file is unreadable or gone as well, they wait until the silent workers return or are given up.
The progress report has one more field.

## What did not work

These were rejected on paper:

- The file alone. In the tester's case the machine that is cut off keeps a readable old copy, as it would with a file system that caches.
- The link alone. A rank that reaches both sides can die just after it has stayed, before it has anything to tell the old worker.
- Counting only ranks that have come. That brings 1088 back.

Each condition covers the gap in the other. Both gaps at once, a stale file and such a death, would still let both sides publish. That was not tried.
