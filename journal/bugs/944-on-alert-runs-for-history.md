# 944: `--on-alert` runs for old alerts

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

`watch --on-alert` was started while the scheduler restarted, and ran its command for an alert that had long ended.

## Cause

A scheduler that is recovering lists no jobs, so the job was taken for a new one, all of whose results are news.

## Fix

A job counts as new only if a scheduler that knows its jobs has listed none of that name. While the cluster recovers, `watch` also waits until it knows how far the job has come.

## Test

`test_commands_that_find_a_scheduler_without_its_jobs_take_nothing_for_new` in `tests/cluster/campaign/test_starting.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
