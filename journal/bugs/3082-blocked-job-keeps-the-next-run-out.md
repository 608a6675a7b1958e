# 3082: A job that never gets its memory keeps the next run out

State: fixed. Harm: stops. Found by the simulator's seed 3000703, once another change had shifted its random numbers.

## How it showed

Two analyses hung on borrowed memory. A new job waited for that memory, and its analyst left before the hang was known. The run closed, and the next one waited for "the end of the run before it" for ever.

## Cause

Such a job is refused only while somebody waits for the answer. Otherwise it stays, and starts if the hung job is cancelled. But a run makes way only once all its jobs have started.

## Fix

A job that still waits for its memory finishes with its run, without results. A recipe's job can always be refused, and is once the hang is known.

## What did not work

Cancelling only the jobs that a hung analysis blocks passed the seed, but not the test below: a hang with no neighbour is recognised late, and the next run waited for that.

## Test

`test_a_job_that_never_gets_its_room_does_not_keep_the_next_run_out` in `tests/simulated/jobs/test_memory.py`.
