# 4412: A takeover forgets a backlog

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

A hung job on a thin slice held whole pieces, which it had shared with a job since cancelled. The scheduler refused a large new job for that, but its successor took it on. Workers of 1 GB stayed at about 1,135 MB.

## Cause

Only the scheduler that saw the cancel knew for which jobs the held steps had been cut.

## Fix

The placement has the sizes of the tiles that were cut for earlier jobs, wherever those differ from the present ones (`EarlierCut`). They travel in the very amendment that changes the jobs, and need nothing of a job that is gone.

Reading the ledger showed a relative. A step that was promised to one job, and cut again when a second joined, went back to its first price once that one was cancelled. It now keeps the price of its latest cut. That has no test of its own.

## Test

`test_a_new_scheduler_prices_a_backlog_by_the_jobs_that_it_was_cut_for` in `tests/simulated/jobs/test_shared_memory.py`. Its cases with a forgotten job, and with no run state after the cancel, fail with the first fix alone.
The simulator now compares the books with every store's tiles, rank by rank, at each change of the placement and once a second, unless a job drains.

## Cost

The placement is larger until its next change, by a list of sizes for each such tile. That was not measured.

## What did not work

The first fix named the jobs in the run state, and a successor worked their demand out again from their outlines. A closed stream, a peek or an old job has none.
A scheduler that died between a cancel and its next run state left no note either.
