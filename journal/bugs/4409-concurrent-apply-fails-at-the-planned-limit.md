# 4409: A concurrent `apply` fails at the planned limit

State: fixed. Harm: lost. Found by the tester `stress`, a model.

## How it showed

`apply(f, concurrent=4)` of a step of 31 MB took a worker to 380 MB against the planned 261, although `f` allocated nothing. Executors were killed, and accepted steps failed.

## Cause

A join of up to 32 MiB counted as no memory. Nor did the copies of a call's inputs on their way to a caller, or the caller's process.

## Fix

A join counts like any other value, so its special case is gone. A concurrent call reserves three copies of its inputs and its value, and a second executor. See [intermediate values](../intermediate-values.md).

## Test

`test_concurrent_calls_on_a_joined_step` in `tests/cluster/worker/test_planned_limit.py`. It fails without the fix.

## Cost

The planned limit nearly triples. The case's fullest worker takes 437 MB.
