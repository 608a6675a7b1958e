# 405: The programs of stopped jobs fill the workers

State: fixed. Harm: lost. Found by the stress tester.

## How it showed

A recipe with six constants of 3.9 MB served 36 short runs. Each worker grew to 1,034 MB under a limit of 500, and the scheduler to 771 MB. Under `ulimit -d` all workers died in run 28.

## Cause

A program of up to 4 MiB travels in its job's document, as do lists of indices. Every process keeps the documents of the last 32 stopped jobs, for their labels and contracts. The plan of memory counted none of this, not even for running jobs.

## Fix

A job whose programs and lists exceed 128 KiB has a second document, its outline, which lacks them. Only the outline outlives the job. The plan counts the whole documents of running jobs.
The case now stays at 316 MB, and the scheduler at 56.

## Test

`test_no_process_keeps_the_programs_of_a_job_that_is_over` in `tests/simulated/jobs/test_jobs.py`.

## Cost

Such a job's reads and labels are sent twice when it is submitted. Outlines are still outside the plan. They grow with ranks and coordinates, but not with constants or masks.

## What did not work

- Having each process trim its own copy when a job ends was not built. One name would have two contents, and a takeover could bring the job back with no program.
- Making the outline only when the job ends was not built. A client that asked just then would find neither name.
