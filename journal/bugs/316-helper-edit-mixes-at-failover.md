# 316: A helper that is edited during a run enters the state

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

A helper on the workers' `PYTHONPATH` was edited for the next batch job. When work moved, the new executor imported the new text, and one sum had both gains, with one `definition`.

## Cause

A function of an importable module is pickled by its name. It was digested once, and imported again by every executor.

## Fix

The worker that compiles a recipe copies the texts of the analyst's modules that the calls can reach, and they travel in each program. An import hook (`executor/own_modules.py`) serves those modules from the copies.

## Test

`test_a_new_executor_runs_the_helper_as_it_was_when_the_recipe_was_compiled` in `tests/cluster/campaign/test_own_code.py`.

## Cost

A recipe's programs grow by those texts. A job that is submitted as a dict has no digest, and still imports from each worker's disk.

## What did not work

Pickling those modules by value needs no hook, but breaks a helper whose globals hold a lock or a `ctypes` library, sends its large tables to every executor, and misses an import inside a function.
