# 1044: Both copies stay on one machine after the job that needed it has gone

State: fixed. Harm: lost. Found by the tester of the copies' fixes.

## How it showed

Two 3 GB workers shared a machine, and a 250 MB one was on a second. A large job brought a small sum's copies together on the first, and was cancelled.
15 s later that machine crashed, and the sum and its results were gone, although they fitted on the second. 0.5.0 lost them too.

## Cause

Standbys were chosen again only for a new job or a change of workers.

## Fix

While a run is open, each change of the jobs asks whether copies that share a machine would now fit apart. If so, a new epoch moves them (`JobRegistry.amend` in `scheduler/jobs/registry.py`).

## Test

`test_copies_that_a_large_job_brought_together_move_apart_once_it_is_cancelled` in `tests/simulated/placement/test_machines.py`.

## Cost

One more epoch when such a job ends. If the run ended with it, the copies stayed together: see [1203](1203-copies-stay-together-between-runs.md).

## What did not work

Nothing else was tried.
