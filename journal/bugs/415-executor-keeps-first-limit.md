# 415: An executor keeps its first memory limit

State: fixed. Harm: stops. Found by the core tester.

## How it showed

Three of four workers left a machine. The last one's limit grew, but its executor failed the steps that it had taken over with `MemoryError`.

## Cause

The executor set its soft and hard `RLIMIT_DATA` once, when it started.

## Fix

The store writes the present share into the words that it shares with the executor, before it sends a program or begins a step. The executor follows that with its soft limit.

## Test

`test_an_executors_limit_grows_with_its_workers_share` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

## Cost

An analysis could raise its own soft limit. The store's check of real memory, once a second, still holds. The limit also shrinks when the share does.
