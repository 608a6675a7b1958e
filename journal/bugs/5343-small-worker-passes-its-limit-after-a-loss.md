# 5343: After a loss, a small worker passes its planned limit

State: fixed. Harm: promise. Found by `tests.promises.planned_limit`, with the seeds 5, 7 and 104.

## How it showed

In 3 of the first 24 stories, a worker took 102 to 108% of a limit of under 500 MB. In each, another worker had been killed. No step failed.

## Cause

No plan counted the process that compiles a job at a redistribution, which took 36 MB beside a full store.
The store also kept idle buffers in the memory of the stand-in, and in any of the executors' share that they had not used at their last measurement, up to a second before.

## Fix

The plan has 40 MiB for that process, on each worker that may compile. Idle buffers leave room for it, for the stand-in, and for the executors' share up to 1.5 GB.

## Test

Those three seeds are `tests/promises/short/test_least_memory.py`. Each failed without the fix.

## Cost

Small limits rise by 44 MB. The long checks' least limits are now 647 MB (`tight-memory`), 585 MB (`hanging`) and 796 MB (`hanging-carried`), and a spectrum of 48 MB pieces needs 611 MB.
A derivative, a PCA and an alert at the size of Halden need 12.5 GB, after 12.4 GB at `b4ebbfcf`.
A store that is nearly full faults in fresh pages more often. That was not timed.

The room for compiling also raised the limit of `test_a_capture_larger_than_a_worker_outlives_one_and_its_quota_says_what_it_drops` from 270 to 320 MB. Its field grew by 15%, so that the capture is still larger than a worker.

## What did not work

The line in the plan alone left the three seeds at 100 to 102%, since idle buffers took what it had added.
Counting the process on every worker made small workers beside large ones unfit for second copies, and ten tests failed.
