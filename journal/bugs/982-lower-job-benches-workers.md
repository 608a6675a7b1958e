# 982: A lower job's missing module keeps workers from the higher jobs

State: open. Harm: promise. Found while fixing [901](901-unfit-joiners-fail-steps.md).

## How it showed

A worker that cannot load a job of a low priority is benched, and so does nothing for the higher ones either. In 0.5.0 that could bench any number of joiners, but at most one worker that had served for longer.
Now it can be all but those that have the module. No step is lost. Installing the module, or cancelling the job, brings them back.

## Cause

A rank has one primary for all jobs, and a worker either serves or does not.

## Fix

None. The placement would have to keep just that pipeline's ranks and coordinators off the unfit workers. That was tried and dropped, as told below.

## Test

`test_workers_that_cannot_load_a_lower_job_still_work_for_a_higher_one` in `tests/simulated/recovery/test_benching.py` is an expected failure.

## Cost

The higher jobs have fewer workers meanwhile, and may skip steps.

## What did not work

Failing the lower job's steps instead was bug 901.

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
