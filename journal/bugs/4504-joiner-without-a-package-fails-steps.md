# 4504: Joiner without a package fails steps

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A third worker joins without an installed package of my job, and 40 of 45 accepted steps are `failed` for good and missing from the sum, while two workers that can run them serve on. With `recipe` it joins between two runs, and the next run gets 0 of 40 steps analysed. Bug 901 is back and still says `fixed`: 0.6.0 passes the first form. A load error fails the step, and the worker keeps its ranks (worker/execution/task_driver.py:373).

A worker that cannot load a pipeline fails no step by itself. It reports that it is unfit, and the scheduler relieves it like a hung one (`scheduler/unfit_workers.py`).
It keeps second copies if they need it, and is tried again after its probation. Steps fail only once the scheduler has declared the pipeline unloadable, because no other worker is left or the others lack the memory.
A dict that has yet to start is still refused, since its analyst is there to hear of it. A recipe is not.

## Test

`tests/simulated/jobs/test_missing_modules.py` has the tests of bug 901 again. `test_campaigns.py` and `test_a_worker_without_a_module_fails_no_step` had demanded the failures, and now forbid them.
The test of a module that no worker has no longer demands that the epoch stay the same as the module is installed: the first worker to load it now takes the others' work. It demands instead that all have work again.

## Cost

A rank has one primary for all jobs, so an unfit worker does nothing for the higher jobs either. That brings part of [982](982-lower-job-benches-workers.md) back, since a loss counts for more than a priority.
Each retry of a worker that is still unfit takes two epochs.

## What did not work

In the first draft's tests a relieved worker never returned. The simulator had no step timings, without which no probation ends.
