# 115: After two takeovers, an accepted step is published as skipped

State: fixed. Harm: lost. Known in 0.5.0, and shown by the record tester.

## How it showed

The scheduler's machine died with the root worker and two ranks, just after one of them was told `accepted`. The other worker had the second copy, but had not heard the verdict.
The next scheduler died right after its first placement. Under the third, the step was `skipped`.

## Cause

A new scheduler admits an open offer if a worker holds a replicated copy of the step, or a rank has heard its verdict. It looked for that evidence only if the root was missing,
since the root hears every verdict first. But the second scheduler had made the survivor the root, so the third found nobody missing, and withdrew the offer.

## Fix

Every scheduler that takes over looks for the evidence. That is always sound, because only an admitted step is ever replicated.

## Test

`test_a_verdict_that_no_surviving_worker_has_heard_outlives_a_rank_that_voted` in `tests/simulated/recovery/test_takeover.py`, where the next scheduler dies.

`python -m tests.promises.two_takeovers` has it on real processes. The tester's own case watched a proxy for the placement's bytes, which it can no longer recognise. This one pauses the survivor until the placement is in the log.
With the fix undone, the analyst and both surviving ranks were told `skipped`. With it they were told `lost` and `accepted`.

## Cost

If a rank leaves during a takeover, the open offers are withdrawn only once the remaining ranks have been heard.

## What did not work

Nothing else was tried. Writing the inherited offers into the run state would also have worked, with one more field and the same condition.
