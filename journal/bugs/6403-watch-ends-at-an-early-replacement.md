# 6403: `watch` ends if its recipe is replaced before it has had a run

State: fixed. Harm: stops. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

A recipe was submitted, watched, edited and submitted again while the simulation was still in the queue. `watch` said "job 'edge' has had no run", and exited with 1, so no alert's command would have run.
The same happened during a run, if two replacements came close together. The code was the same in 0.7.0.

## Cause

Before it starts its feed, `watch` waits for the job's analyses, and that wait knew only one job.

## Fix

If the wait fails, and the name now stands for another job, `watch` waits for that one.

## Test

`test_watch_goes_on_if_its_job_is_replaced_before_any_run` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.
