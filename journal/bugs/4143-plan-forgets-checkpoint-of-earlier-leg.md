# 4143: A plan forgets the checkpoint of an earlier leg

State: fixed. Harm: promise. Found by the tester of the part `operator`, a model.

## How it showed

If the ranks had redistributed after the last checkpoint, `plan --keep` planned for a restart at the run's end.

## Cause

It looked only at the last leg.

## Fix

It looks at all legs of the latest run.

## Test

`test_a_plan_restarts_from_the_last_checkpoint_of_any_leg` in `tests/unit/campaign/test_backups.py`.

## Cost

None.

## What did not work

Nothing else was tried.
