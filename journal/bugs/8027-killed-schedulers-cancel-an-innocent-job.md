# 8027: Four killed schedulers get an innocent job cancelled

State: fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

Four schedulers were killed in turn, each as soon as it led. The fifth cancelled the only job, a plain counter with a backlog. Of 40 accepted steps, 4 were analysed.

## Cause

A scheduler cannot tell a kill from a crash that a job has caused. Its only way to try without a job was to cancel it.

## Fix

The job is set aside. The scheduler does not open it or plan for it, and suspends its pipelines, whose leases stay. The workers have the program, so they finish those steps.
A program that has yet to start has no steps, and is refused for that leg. The next scheduler takes the job up again, and a recipe also returns once it has sat out a run or leg.

## Test

`test_a_job_that_is_set_aside_loses_no_accepted_step` in `tests/simulated/recovery/test_stand_ins.py`, and `tests/simulated/recovery/test_suspect_recipes.py`.

## Cost

An innocent job skips its steps until a scheduler is started or the next run comes. Its backlog is in no plan of the workers' memory meanwhile.
The scheduler still reviews the job's record, so a crash in that review would go on, where a cancel might have ended it.
A dict that is set aside ends at a redistribution, and says so, because its transcript is in the document that is not opened.

## What did not work

Trying the job again as soon as the cluster runs was not built. A job that does crash schedulers would then stop all others every few seconds.

The first version set a recipe aside only in an open run. One that crashed each scheduler just as a run formed, before any worker had heard of that run, went on doing so. `tests/cluster/test_stand_ins.py` showed that.
