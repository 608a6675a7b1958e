# 1161: A job with large results leaves every job one copy

State: fixed. Harm: lost. Found by the tester of static arrays. The fix of [1102](1102-small-joiner-stops-large-results.md) caused it, and 0.5.0 does not have it.

## How it showed

One worker had 3 GB and three had 400 MB. A running sum had the top priority, and the cluster was `healthy`. A lower job with two to six declared results of 56 MB was admitted.
All ranks moved to the large worker, and the status became `degraded`: "one worker is left", although four were serving. Then the large worker was killed.

In 7 of 14 runs the sum's state and all of its earlier results were lost, and it started again. In all 14, it soon skipped every step, because the lower job did not fit on the other workers.
The loss showed on one machine and on four. Without the lower job, every step had its sum.

Before that fix, the lower job was refused. 0.5.0 refuses six results, and with two it survives the crash with no skip.

## Cause

`memory_weights` gives a weight of 0 to each worker that has no room for the results. The one that is left becomes its own standby, for the higher job too.
The plan counts only the workers with a weight, so it calls this covered and admits the job. Nothing refuses a job for taking the second copies away.
Why the state survived in the other runs was not looked into.

## Fix

The plan has a shortfall if a worker is its own standby only because no other has room for the results and documents. So such a job is refused, and told why. One that is already running goes on.

Both forms of the case now refuse the lower job, and every step has its sum.

## Test

`test_a_job_whose_results_fit_on_only_one_worker_is_refused_or_keeps_second_copies` in `tests/unit/scheduler/test_budget.py`.

## What did not work

Two rules were dropped unbuilt. Refusing only while other jobs run would miss the case in which the large job comes first. Giving the small workers their weights back would stop a running job once a large worker is lost, as in 1102.

## Cost

A job with two results of 56 MB, which 0.5.0 ran on one worker of 3 GB and three of 400 MB, is now refused there.
