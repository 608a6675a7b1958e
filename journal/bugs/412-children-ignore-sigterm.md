# 412: An analysis' children ignore SIGTERM

State: fixed. Harm: stops. Found by the stress tester.

## How it showed

`with multiprocessing.Pool(...)` hung now and then in `apply`, and `Popen.terminate()` with `wait()` always did.

## Cause

Executors ignore SIGTERM, so that they outlast a batch system's signal until the store has handed over. An ignored signal is inherited through both fork and exec.

## Fix

Executors catch SIGTERM and SIGINT with a handler that does nothing, which exec resets. A fork hook resets them in a forked child. The signals are blocked across the fork, since one that came before the reset would be lost.

## Test

`test_a_child_ends_as_it_would_in_a_script` and `test_an_executor_outlasts_the_batch_systems_signal` in `tests/cluster/worker/test_ordinary_process.py`. Both variants of the case pass.

## Cost

A batch system's SIGTERM to all processes now ends an analysis' children, which may fail the step that is under way.
