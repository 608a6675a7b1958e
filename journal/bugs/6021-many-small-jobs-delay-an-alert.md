# 6021: A hundred small jobs delay an alert

State: partly fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

Beside a hundred tiny lower jobs an alert took 1.45 s, and a submit 7.7 s. Once the scheduler answered nobody for a minute.

## Cause

The scheduler reviewed every recipe on each turn, and each review walked all jobs. Each job had a process on each worker. The minute's silence was probably [6640](6640-rank-moves-to-and-fro-for-ever.md).

## Fix

The scheduler reviews [only the jobs that something has happened to](../serving-and-proposed.md#a-job-that-has-not-changed), and built-in analyses share an engine.

**Still open:** on four busy cores the alert takes 0.26 s beside a hundred jobs, and 2.4 s at worst. The hundredth submit takes 1.2 s. The stores' work for each job and rank fills those cores.

## Test

`test_a_job_that_only_takes_in_steps_is_not_reviewed` in `tests/simulated/jobs/test_records.py`. What is left has `test_small_lower_jobs_add_little_to_what_the_stores_do_before_an_alerts_result` in `tests/simulated/jobs/test_summaries.py`, as an expected failure. It counts the stores' calls, and not seconds: 21,397 beside ten lower jobs, and 5,852 beside one.
