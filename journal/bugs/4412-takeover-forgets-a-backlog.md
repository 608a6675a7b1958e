# 4412: A takeover forgets a backlog

State: partly fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

A hung job on a thin slice held whole pieces, which it had shared with a job since cancelled. The scheduler refused a large new job for that, but its successor took it on. Workers of 1 GB stayed at about 1,135 MB.

## Cause

Only the scheduler that saw the cancel knew for which jobs the held steps had been cut.

## Fix

The run state names those jobs, by step. A successor works their demand out again from the outlines that finished jobs keep. The case's new job is now refused after the takeover too.

## What is left

A job that is forgotten has no outline, and is left out of the price. That goes for closed streams, peeks, and all but the last 32 finished jobs.
A scheduler that dies between a cancel and its next run state also leaves no note. Sizes in the placement, as draining jobs have them, would cover both. There was no time to build that.
The simulator has no general invariant that compares the books with the stores.

## Test

`test_a_new_scheduler_prices_a_backlog_by_the_jobs_that_it_was_cut_for` in `tests/simulated/jobs/test_shared_memory.py` makes that comparison after two takeovers. Without the fix the books have 400 of 1,080 bytes.

`test_a_new_scheduler_prices_a_backlog_that_was_cut_for_a_forgotten_job`, in the same file, is expected to fail, with the same figures. It keeps no finished job, which stands in for a closed stream or a peek. It passes if one is kept.
A scheduler that dies right after the cancel has no test.

## Cost

The run state is larger while steps from before a change of the jobs are held. A takeover then works out one more demand for each such change. Neither was measured.
