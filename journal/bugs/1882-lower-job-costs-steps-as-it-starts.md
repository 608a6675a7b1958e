# 1882: A lower job with large pieces costs a higher one some steps as it starts

State: open. Harm: promise. Found by a rerun of the case of [520](520-lower-job-shrinks-window.md).

## How it showed

Two ranks of 8 MB put ten steps a second. A job of priority 1 read four points, and one of priority 0 was to read the whole field, though only from a far step on.
The higher job skipped two to four steps from the ninth on, as `late offer`, in every run. Without the lower job it skipped none. 0.5.0 skipped none in the one run that was tried.

## Cause

Not confirmed. Eight steps had been promised for the small job alone, and the lower job left the ranks four buffers. A rank's schedule showed that step 8 was offered only as step 7 was put.
That is also when the ranks first had to allocate the large buffers, since the promised steps had kept their small ones.

## Fix

None. No fix was tried.

## Test

`tests/cluster/bridge/test_idle_lower_job.py` is expected to fail. It failed three runs of three, but depends on the machine's pace, so its mark is not strict.

## What did not work

We first took it for a rest of 520, whose case has a slow step. It needs none, and one rank alone did not show it.
