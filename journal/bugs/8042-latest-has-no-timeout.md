# 8042: `job.latest` has lost its timeout

State: fixed. Harm: promise. Found by the reader of the journal, a model.

## How it showed

`job.latest(timeout=5)` raised TypeError, and without it the call waited for ever for a first run.

## Cause

A refactoring dropped the argument.

## Fix

It is back.

## Test

`test_the_wait_for_a_first_run_has_a_timeout` in `tests/cluster/campaign/test_between_runs.py`.

## Cost

None.
