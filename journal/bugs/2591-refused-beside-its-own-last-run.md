# 2591: A recipe is refused for a whole run because its last run's job had not quite ended

State: fixed. Harm: stops. Found while reading why the test of an unsaved capture failed only sometimes.

## How it showed

A recipe captures 16 steps of 8 MB on a worker of 600 MB. The next run opened right after the first had closed, and its job was refused: "a worker would need a memory limit of 754.9 MB".
The first job then finished, which left enough room, but the refusal stood.

## Cause

A job that is still analysing its last steps keeps its whole quota for captures. A refused recipe was tried again only when workers joined, or when a recorder had saved a job.

## Fix

It is also tried again whenever a job other than a peek ends. So cancelling the job that a refusal names now starts the recipe too. The steps that the run puts meanwhile are not analysed.

## Test

`test_it_is_tried_again_once_the_job_that_had_its_room_has_ended` in `tests/simulated/jobs/test_late_recipes.py`.
