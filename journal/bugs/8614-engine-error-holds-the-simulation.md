# 8614: After an error the engine holds the simulation for 30 s

State: fixed. Harm: promise. Found by the tester of clients and connectors, a model.

## How it showed

With an analysis some steps behind, the `EndStep` that dropped the live output took 30 s.

## Cause

An abort stops slower ranks too, so the rank first waited for its steps to be committed.

## Fix

Under `OnError = drop` a thread does that wait, and then aborts the run.

## Test

`test_the_program_goes_on_while_an_analysis_is_behind` in `tests/cluster/engine/test_engine_waits.py`.

## Cost

A process that exits within those 30 s still waits for the rest of them, so that no earlier step is lost.
