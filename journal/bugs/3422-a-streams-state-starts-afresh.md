# 3422: A stream loses steps and its state at a redistribution

State: fixed. Harm: wrong. Found by reading the code.

## How it showed

A stream of `time_average(x)` started afresh in each leg, with the status `ok`. Beside another job, a stream also missed steps although the ranks called `wait_for_analysis`, and gave no result for them.

## Cause

Its readers submitted a new job for each leg. To the scheduler that job had no past, and nothing waited for it.

## Fix

A stream has a transcript, and the cluster carries it on as it does any dict. Its next job starts once every reader has finished the last, so it never has two legs' memory.
The ranks wait for that as they do for a compile. A reader gives `skipped` for the steps of a leg that had no job.

## Test

The four tests with `stream` or `reader` in their names in `tests/cluster/bridge/test_redistribute.py`.

## Cost

A reader that pauses holds `wait_for_analysis` for up to 30 s at the next redistribution.
