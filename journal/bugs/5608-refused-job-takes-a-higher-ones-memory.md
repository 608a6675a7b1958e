# 5608: A refused lower recipe takes a running higher job's memory at the next redistribution

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

G6, X3, O6. No fault, and default settings on the rank. A recipe of priority 1 takes a window of a 16 MB field, on two workers of 1 GB. A recipe of priority 0 with ten probes is rightly refused, since the executors would not fit. The rank then redistributes, to the same blocks. The lower recipe compiles first, and is taken on. The higher job is now refused ("Or cancel 'lower'") in that leg and the next, and skips all 6 steps.
It showed in 2 of 2 runs, of two scripts. The control, without the lower recipe, passes. It is a relative of 5607.
In one run with a capture in each job, both were taken on, and the cluster became `degraded`: "cover for a lost worker is gone". A higher stream kept its room, in one run.

## Cause

From reading: between legs, `JobRegistry.demand` keeps only `Reserved.step_bytes` and `state_bytes` for a job without a program (`_reserved_by`, scheduler/jobs/submission.py). Its executors' memory and its captures' quota count as free. `_may_overdraw` then lets it back in only if the plan still runs. A new lower job that is submitted between legs or runs should do the same.

## Fix

That of [5607](5607-refused-job-ousts-a-higher-one.md): a recipe that was refused, or is new, waits until the running ones have been compiled.

A lower dict that was submitted in just those seconds still took the memory. Now the job's record keeps the room for its executors and its captures too (`Reserved`), as part of [one record](../serving-and-proposed.md).
The executors' share counts only against a job that has not run before, so jobs that return together after a loss cannot all block one another.

## Test

`test_a_lower_job_takes_no_memory_of_a_higher_one_that_is_compiled_for_a_leg` in `tests/cluster/campaign/test_starting.py`, the two tests `test_a_dict_takes_no_room_of_the_...` in `tests/simulated/jobs/test_records.py`,
and the case `leads/refused_job_takes_a_higher_ones_memory.py`.

## Cost

As in 5607. A recipe that is refused for a run also keeps this room, until it is cancelled.

## What did not work

Making a dict wait too was considered, but not built. Its `submit` could then time out behind a higher job's backlog. So a dict that comes in those seconds can still take a rank's time for a put, as in 5607.
