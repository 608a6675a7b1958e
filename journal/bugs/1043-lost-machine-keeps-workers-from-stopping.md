# 1043: A lost machine keeps the other workers from stopping

State: fixed. Harm: stops. Found by the tester of the copies' fixes.

## How it showed

One of three machines had fallen silent for good, and the run had ended. SIGTERM to the other workers did not stop them, though the manual said that it would.
The status said that the cluster was waiting for a simulation. In 0.5.0 they left at once.

## Cause

Since the fix for [109](109-sigterm-between-runs.md), a silent worker may yet come back and take the data.

## Fix

Workers with nothing unsaved now leave at once, whoever is silent. With an unsaved state they stay, since a lost machine looks like a paused one, and `tailrace stop` ends them ([retiring](../retiring.md)).

## Test

`test_workers_stop_after_the_run_although_another_is_silent_for_good` in `tests/simulated/recovery/test_lost_workers.py`.

## Cost

The results of finished jobs that no recorder follows no longer keep a worker waiting.

## What did not work

A limit on the silent worker's age was rejected before it was written. This case and 109 differ only in the length of the silence, and silence never gives data up.

We had judged that no fix was possible. That held only while SIGTERM meant both retiring and stopping.
