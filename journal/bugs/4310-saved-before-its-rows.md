# 4310: A checkpoint is called saved before its rows

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

With steps 15 s apart, "Saved the states after step 1" came before the row of an analysis that takes 4 s. A stop on that message lost the row.

## Cause

A reader that had waited 50 polls for a result counted as hung, and was left out of the check.

## Fix

No count of polls enters the check (`recording/checkpoints.py`). If the scheduler has suspended an analysis before the checkpoint, the recorder says that the checkpoint is not saved for it, and calls it saved only once that analysis has caught up.

## Test

`test_a_checkpoint_is_not_called_saved_before_its_rows_however_long_they_take` in `tests/cluster/campaign/test_recorder_backlogs.py`.

## Cost

While an analysis of the job hangs, no checkpoint is called saved. The other analyses' states are still written.

## What did not work

Nothing else was tried.
