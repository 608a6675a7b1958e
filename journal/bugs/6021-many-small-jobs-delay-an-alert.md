# 6021: A hundred small jobs delay an alert

State: partly fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

Beside a hundred tiny lower jobs an alert took 1.45 s, and a submit 7.7 s. Once the scheduler answered nobody for a minute.

## Cause

The scheduler reviewed every recipe on each turn, and each review walked all jobs. Each job had a process on each worker. The minute's silence was probably [6640](6640-rank-moves-to-and-fro-for-ever.md).

## Fix

The scheduler reviews [only the jobs that something has happened to](../serving-and-proposed.md#a-job-that-has-not-changed), and built-in analyses share an engine.

A store's work [no longer grows with the square of the jobs](../crowds.md), and an engine is timed as a whole.

**Still open:** on four busy cores the alert takes 56 to 72 ms beside a hundred jobs, and about 30 ms beside one. The hundredth submit takes 0.6 to 1.0 s, and a restart 45 s.
The jobs still nearly fill those cores. In some runs ranks are then moved off an equal worker, which delayed the alert by up to 0.7 s.

## Test

`test_a_job_that_only_takes_in_steps_is_not_reviewed` in `tests/simulated/jobs/test_records.py`. What is left has `test_small_lower_jobs_add_little_to_what_the_stores_do_before_an_alerts_result` in `tests/simulated/jobs/test_summaries.py`, as an expected failure. It counts the stores' calls, and not seconds.

## A later look

The test's count rises from 5,795 calls beside one lower job to 17,113 beside ten, and no function has over an eighth of that rise. Its window of 0.6 s holds the lower jobs' whole step and several heartbeats.
So it cannot pass until a store handles an engine's pipelines together. Nothing was changed.
