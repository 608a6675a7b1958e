# 1941: A few seconds of I/O errors lose a capture for good

State: fixed. Harm: lost. Found by the fourth tester of the operator's tools.

## How it showed

The disk gave `EIO` for 3 s during a run. Rows and states waited, and were all written. Two captures were logged as "not saved" and confirmed to the workers, and the recorder exited 0. A disk that was only read-only for as long lost nothing.

## Cause

The look at whether a capture is already saved stood outside the retry. Its error reached the handler that is meant for the quota.

## Fix

That look waits for the disk, as the write does. A retry that finds the store already in place only syncs its folder, where it used to report that the capture was not saved.

## Test

`test_a_capture_outlasts_a_disk_that_cannot_be_read` in `tests/unit/campaign/test_failing_reads.py` fails without the fix. The tester's case passes.

## Cost

One more `stat` for each capture.

## What did not work

Nothing else was tried. The test of [327](327-capture-dropped-on-full-disk.md) has a full disk, which spares reads.
