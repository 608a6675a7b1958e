# 1311: A worker keeps two files open for each executor that has ended

State: fixed. Harm: promise. Found by the lead, with random sleeps in the tests.

## How it showed

`test_a_job_that_needs_more_files_than_a_worker_has_is_refused_and_leaves_none_open` failed once. In six more runs the worker had 4 to 8 files more than before, where the test allows 9.

## Cause

`multiprocessing` closes its two pipes to a process only once it has seen that process end, and it looks only when it starts another. The worker counts its free files before that, so a large job that was cancelled could have the next one refused.

## Fix

The worker reaps twice a second, unless a start is under way.

## Test

`test_a_cancelled_job_leaves_no_files_open` in `tests/cluster/worker/test_ordinary_process.py` failed without the fix.

## Cost

One poll for each executor, twice a second.

## What did not work

The first guess was that the test counted before the ranks had connected. The files were pipes, and not sockets.
