# 401: Workers run files from their current folder

State: fixed. Harm: hole. Found by the environment's tester.

## How it showed

A `statistics.py` in the folder that a worker was started in was run, though no job named it. A recipe called `signal.py` kept the worker from starting. On a shared scratch folder, anybody who can write there could run code as the workers' user.

## Cause

`multiprocessing` starts its fork server and its resource tracker as `python -c`, which puts the current folder first on the path, before they import the standard library and Dask. `python -m tailrace` did the same for every command.

## Fix

The store sets `PYTHONSAFEPATH` for those two processes. The fork server takes it out again, so that a script which an analysis starts still finds its neighbours. `python -m tailrace` removes the folder from its path. `LocalCluster` and the demo already used `-P`, and the C library's interpreter is isolated.

## Test

`test_a_worker_imports_nothing_from_its_current_folder` in `tests/cluster/cli/test_startup.py`.

## Cost

An analyst who started workers with `python -m tailrace` beside their own modules must now set `PYTHONPATH`. The changelog says so.

## What did not work

Nothing was tried in vain. One window cannot be closed from inside: with `-m`, Python looks for the package `tailrace` itself in the current folder. The `tailrace` command does not.
