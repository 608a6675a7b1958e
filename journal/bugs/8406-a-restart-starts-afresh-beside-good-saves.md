# 8406: A restart starts afresh beside good saves

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

An allocation was killed before its last checkpoint was saved, and the scheduler lived on. At the restart the first step was `lost`, and the analysis started afresh, although the directory had earlier states.

## Cause

The scheduler chose the state that had died with the workers. The coordinator took any origin that could not be read for a damaged file, and recalled nothing.

## Fix

Only an origin that came from a file is not tried again. The recall costs no step: see [8407](8407-a-lost-state-is-found-out-by-losing-a-step.md).

## Test

`test_a_restart_whose_state_died_with_the_workers_goes_on_from_the_last_save` in `tests/simulated/recovery/test_recall.py`.

## Cost

One more epoch in such a restart.
