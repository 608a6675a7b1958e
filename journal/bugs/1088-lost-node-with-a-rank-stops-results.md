# 1088: Results wait after one of two nodes is lost with a rank

State: partly fixed. Harm: stops. Found by the tester of the schedulers' fixes.

## How it showed

Two nodes each had a rank and a worker. The one without the scheduler lost power, and the launcher killed the other rank. None of the 8 accepted steps was published until the next simulation came. 0.5.0 published them all.

## Cause

The fix of 906 had a machine that serves alone publish nothing until every rank had come to it or left. A rank on the lost machine does neither.

## Fix

The two sides of a cut must never both go on, so their conditions have to exclude each other. They were "all ranks have come or left" for the old scheduler, and "all have stayed or closed, and one has stayed" for a successor.
They are now **one rank has come or died** (`Admission.review_doubt`), and **every rank has stayed** (`Takeover.may_be_outdated`).
[1342](1342-late-death-ends-the-doubt.md) narrows which deaths count.

**What remains has no fix.** If every rank was on the lost machine, the results still wait. The other machine then hears nobody, just as in 906, where it was itself cut off and a successor published other values.

A second developer looked for a way round that, on paper, and found none:

- Publishing only the accepted steps is not safe. The successor has those too, and an analysis that draws random numbers, or runs out of time on one side, gives it other results.
- The contact file could settle who goes on, if the old scheduler left a mark there that made any successor wait. But a successor that has every rank is promised to go on, however late it starts.
  Until it starts, the old scheduler sees the same in both cases, in the file too.

## Test

`test_accepted_steps_are_published_after_one_of_two_machines_is_lost_with_a_rank` in `tests/simulated/recovery/test_evidence.py`, which was expected to fail before, and still is with all ranks lost. The test after it fails if only the first rule is changed. The case passes.

## Cost

If the scheduler's machine goes silent with half of the workers, and a rank on another machine has ended too, the successor now waits until the silent workers return or are given up. It already did once the launcher had killed all ranks.
In the simulator, ranks that closed before the successor started left 9 of 13 accepted steps waiting. The next simulation did not end that wait. Giving the worker up did, and all 13 were then `ok`.
The progress report has one more field.

## What did not work

Changing the first rule alone. A rank that has died counts on both sides, so both could publish.

Reporting in every epoch that a rank has come cost a needless message. It is now reported only during the doubt.
