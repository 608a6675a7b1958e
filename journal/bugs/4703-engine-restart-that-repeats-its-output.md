# 4703: A restart that repeats its output loses a checkpoint interval

State: fixed. Harm: lost. Found by the tester `physicist`, a model.

## How it showed

A code that writes its output again at the restart's iteration (`warpx.write_diagnostics_on_restart = 1`) loses a whole checkpoint interval from every state at every restart: 1060 for 1360, although "Saved the states after step 10" was said and "a restart needs no other setting". Iteration 100 becomes `first_step=10`, which needs the state after 9, and the engine had marked 10. The tester `outside` found it too.

## Cause

Iteration 100 became `first_step=10`, which needs the state after step 9. The checkpoint at 100 had kept the one after step 10.

## Fix

The engine tells the cluster that its first step may be a repeat, and each recipe decides by its states (`protocol/restarts/repeats.py`). If more of its analyses can go on after that step than before it, and none loses by it, the recipe begins with the next step. The old row stays.

## Test

Three stories of `test_each_regular_output_counts_once` in `tests/cluster/engine/test_engine_restarts.py`. `benchmarks/engine/restarts.py` shows it on WarpX.

## Cost

One field in `Join` and in the run's document. A restart from an undeclared checkpoint just before a declared one keeps the old run's output there, in place of its own.

## What did not work

Two fixes within the engine were rejected on paper.

- Leaving out a first output at a checkpoint's iteration. A restart from a stop at 95 also begins with 100, which would be lost.
- Marking the step before each checkpoint too. That doubles the saves, and pushes the checkpoint before the last out of memory. It also cannot serve a run that simply ends at a regular output.
