# 2563: A cluster without workers is reported as having no scheduler

State: fixed. Harm: wrong. Found by a trial of the status and its advice.

## How it showed

Submitting a recipe to a scheduler without workers ended with "no scheduler at ... after 3 s".

## Cause

The scheduler answers a request only once workers have acted on it, and the client took the silence for its absence.

## Fix

A client that times out asks the scheduler what it waits for, and reports that if it answers.

## Test

`test_a_cluster_without_workers_is_not_said_to_lack_its_scheduler` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

A call to a paused scheduler fails up to 0.5 s later.

## What did not work

Nothing else was tried.
