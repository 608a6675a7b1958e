# 982: A lower job's missing module keeps workers from the higher jobs

State: partly fixed. Harm: promise. Found while fixing [901](901-unfit-joiners-fail-steps.md).

The fix below lost steps, and [4504](4504-joiner-without-a-package-fails-steps.md) has replaced it. An unfit worker now keeps second copies, but again has no ranks while the lower job runs.

## How it showed

A worker that cannot load a job of a low priority is benched, and so does nothing for the higher ones either. In 0.5.0 that could bench any number of joiners, but at most one worker that had served for longer.
Now it can be all but those that have the module. No step is lost. Installing the module, or cancelling the job, brings them back.

## Cause

A rank has one primary for all jobs, and a worker either serves or does not.

## Fix

A worker that cannot load a job serves like any other, and that job's steps fail with the worker's name and the error. It tries the program again every 5 s, so the job goes on once the module is installed.
A job that has yet to start is refused, and so is a recipe's job for a run that begins meanwhile. `fitness.py`, its terms, the `Unfit` message and `Pipeline.error` are gone.

## Test

`tests/simulated/jobs/test_missing_modules.py`. A test on real processes went with the fix that 4504 replaced.
The earlier test on real processes had stopped testing anything: its module was the analyst's own, and so was copied to the worker.

For what is left, `test_a_joiner_works_for_a_higher_job_whether_or_not_it_can_load_a_lower_one` in that file is an expected failure. It passes if the joiner has the module.

## Cost

This undoes the fix of [901](901-unfit-joiners-fail-steps.md), on purpose. One joiner without the module fails that job's accepted steps until somebody installs it or retires the worker.
A failed step leaves the state unchanged. The choice is between that job and all the others, since a rank has one primary.

## What did not work

A prototype let the unfit workers serve, and kept the lower job's ranks and coordinator off them. It passed the test above, and ten other tests of unfit workers. In the simulator, with two fit and two unfit workers:

| The lower job reads | Workers with ranks, today and in the prototype | Three more jobs with that module are refused, today and in the prototype |
|---|---|---|
| One rank | 3 and 4 | All in both |
| Every rank | 2 and 2 | None, and all |

So the usual job, which reads every rank, gained nothing, since a rank sends to one worker for all jobs. It lost something: a new job is refused as soon as a serving worker cannot load it, and the unfit ones now served.
They also stayed without ranks after the module was installed, since only the end of a term on the bench tries a worker again. Both could be mended, but only by more rules in the placement, for a gain in the rare case alone.
A whole fix needs ranks that send to different workers for different jobs.

Letting the unfit workers serve, while the lower job waits like a hung one, was not built. It would lose nothing, but one unfit joiner would then stop that job for good. Benching it leaves the higher jobs the workers that they had before.

Unfit workers could still hold second copies, since a standby runs no executor. That would keep a lone fit worker from being `degraded`, but give the higher jobs no cores. It was not built.

## A later look

One more rule was worked out on paper: the unfit workers get their ranks back once a higher job skips steps without them, and the lower job is then suspended.
It was not built, for two reasons. The lower job's accepted steps would wait on workers that cannot run them, so a time limit would lose them, unless it first drained on the others.
And a higher job that skips for its own slowness, as a slow PCA does, would stop the lower one for the whole run and gain nothing.
