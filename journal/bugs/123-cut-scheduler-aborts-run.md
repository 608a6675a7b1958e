# 123: A cut of the scheduler's machine aborts a living run

State: fixed. Harm: stops. Found by the core tester.

## How it showed

A second simulation was waiting when the scheduler's machine was cut off for 25 s. The first one's run was aborted.

## Cause

A waiting rival lets the cluster give up ranks that it cannot reach. But the rival was out of reach too, and only its open link stood for it.

## Fix

The scheduler has the kernel probe the machines of waiting ranks, as workers do. A rank whose machine does not answer is no rival, and forms no run.

## Test

`test_a_waiting_simulation_that_is_out_of_reach_too_does_not_end_the_run` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

One TCP probe a second for each rank while it waits.

## What did not work

- Having the rival answer reminders was not built. One that holds the GIL would answer too rarely to replace a dead run.
- Sparing only a machine that serves alone was not built. It misses a cluster whose workers are all on the scheduler's machine.
