# 419: A job from another Dask is refused with an internal error

State: fixed. Harm: stops. Found by the environment tester.

## How it showed

With Dask 2027.1 on one side and 2026.11 on the other, `time_average` and the PCA were refused with an `AttributeError` about `_BroadcastTrick` or `func`.

## Cause

A program's pickles name Dask's private objects, and those change between versions.

## Fix

A program says which Dask compiled it. If it does not load under another, the refusal names both versions, and the two ways out: one version on both sides, or a recipe, which is compiled on a worker.

## Test

`test_a_program_that_another_dask_cannot_load_names_both_versions` in `tests/unit/executor/test_pythons.py`. The case passes with 2027.1 for the analyst and 2026.11 for the cluster.

## Cost

Ten bytes for each partition. An error that the other version causes only when a task runs does not name the versions.

## What did not work

The case first seemed to pass with no fix, because the locked Dask is also the lowest. Refusing every job from another Dask was dropped, since it would stop jobs that work today.
