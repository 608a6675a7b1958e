# 1062: Static pieces leave one a step if the solver holds the GIL

State: fixed. Harm: stops. Found by the tester of the rank's and the client's fixes.

## How it showed

Twelve jobs read a static mesh of 8 MB, and the solver held the GIL for 0.5 s a step. The job of the top priority, submitted last, skipped steps 4 to 11. It came from the fix of 508, and 0.5.0 skipped none.

## Cause

The rank cut the next job's piece only once the primary had confirmed the last, and such a rank reads that once a step. The pieces went in the order of submission.

## Fix

Jobs that read the same static elements share one piece on the rank, and all their copies leave together. Different pieces go by priority. In the case the top job skips no step.

## Test

`test_the_most_urgent_static_piece_goes_first_and_serves_every_job_that_reads_the_same` in `tests/unit/bridge/test_rank.py`.
The test of 508 had three jobs read the same elements. They now read different ones, and it still demands one piece at a time.

## Cost

Different pieces of over 4 MiB still leave one after another. If the solver holds the GIL, each takes at least a step, and the jobs that are last in line may skip steps as they start. That is the price of the rank's bound on memory.

## What did not work

Ordering by priority alone was considered. Twelve jobs of one priority would have skipped as before.
