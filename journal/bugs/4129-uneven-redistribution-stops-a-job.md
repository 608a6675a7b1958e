# 4129: Uneven redistribution stops a job

State: partly fixed. Harm: stops. Found by the tester `leads`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. With a tenth more memory than planned, a redistribution that gives one rank nearly everything ends a job's results, its alert's too: none for 15 of 20 steps. `wait_for_analysis` holds the rank for its whole timeout and only says False, and `job.ending` is `closed`. A reader does get `JobRefused` with the figures. The whole job is refused for the leg, since its time average no longer fits (scheduler/placement/memory_plan.py:81).

## Cause

The scheduler took a job on whole or not at all, also when it was already running.

## Fix

A running job that does not fit a leg goes on without its largest analyses (`scheduler/jobs/borders/leaving_out.py`). Those keep pipelines that read nothing and are suspended, so each of their steps is `skipped` with the figures. Their states and lags go on in the next leg that has room.

The tester's case still failed in 0.7.0. A left-out analysis kept its claim to the values that it sends, receives, restores and works with, and those alone were too much. It now claims none of them.

At first the job was still refused whole while any lost worker had not been replaced, even one that was dead or had retired. Nothing brings such a worker back, so the rest of the job now goes on.

**Still open:** the job is refused whole while a lost worker is only silent, since that one may return, and only a whole job is tried again when one joins. A worker that died in the leg's own epoch still counts as silent.
The job is also refused whole if none of its analyses fits. Its readers then get `JobRefused` once, and `skipped` for each step.

## Test

`test_an_analysis_that_does_not_fit_a_leg_costs_the_rest_of_its_job_nothing` in `tests/simulated/jobs/test_borders.py`. It plants the plan's refusal. The tester's case, which has real memory limits, passed twice. `tests/unit/scheduler/test_leaving_out.py` fails if an analysis gets a further size that leaving it out does not clear.

`test_the_rest_of_a_job_that_does_not_fit_a_leg_goes_on_while_a_worker_is_missing`, in the same file, has the same planted refusal. It passes if the worker is killed, and is expected to fail if that is paused.
The test after it fails if analyses are left out for a paused worker too.

A reviewer, a model, had the scheduler leave no analysis out, and the first test failed because the rest of the job skipped step 9.

## Cost

An analysis that is left out stays so until the next redistribution or a replacement, even if workers are added.

## What did not work

We first thought of compiling the job again without the analysis. We did not build that: the recorder, the dashboard and each reader would have had to learn that an analysis can be absent from one leg.

For the silent worker we weighed two rules, and built neither. Leaving analyses out there too would keep them out after the worker's return, perhaps for the rest of the run. Trying the whole job again then would need a second program in one leg, and a span names only one.
