# 6010: A refused put that is tried again with the wall clock's time mixes later steps

State: fixed. Harm: wrong. Found by a model, in a study of release 0.7.0.

## How it showed

One of two ranks corrected a refused put, and gave `time.time()` both times. From then on, each `ok` step joined two steps of the simulation.

## Cause

A later time was taken to mean the next step, so the rank ran one step ahead.

## Fix

The put must state its step, or else it aborts the run. See [A put states its step](../stated-steps.md).

## Test

`test_a_rank_keeps_in_step_after_a_refused_put` and `test_no_time_stands_in_for_the_step` in `tests/cluster/bridge/test_refused_puts.py`.
