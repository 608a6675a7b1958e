# 417: An `OSError` drops the rest of a store's actions

State: fixed. Harm: stops. Found by the review tester.

## How it showed

Under `ulimit -n 256`, a job of 60 analyses was never answered in two runs of nine.

## Cause

Making an executor raised EMFILE amid a batch of actions. The loop's handler logs an `OSError` and goes on, so the later actions were dropped, though the state machine counted on them.

## Fix

An `OSError` in an action fails that link alone. An executor that cannot be made is reported as dead on the next tick, so its job is refused, with words that name `ulimit -n`.
Executors leave 64 descriptors to the store, which needs them in a failover.

## Test

`tests/unit/net/test_links.py`, and `test_a_job_that_needs_more_files_than_a_worker_has_is_refused_and_leaves_none_open` in `tests/cluster/worker/test_ordinary_process.py`. The case passes, with no EMFILE in the log.

## Cost

The store counts its descriptors for each process that it starts.

## What did not work

Crashing on every `OSError` was dropped on paper: one job would then end every worker.
It was also suspected that a job which fails to load leaks descriptors. After 40 such jobs and 40 refused recipes, a store had gone from 22 to 26 before this change and from 23 to 25 after it, with no trend.
Those runs did not show the suspected `ConnectionResetError` of helper processes either. They now end quietly when the store hangs up.
