# 4308: Quick checkpoints are never whole

State: fixed. Harm: lost. Found by the tester of the part `leads`, a model.

## How it showed

With a checkpoint every 0.1 s, three sums some steps apart and a slow fsync, none of 400 checkpoints was whole on disk.

## Cause

That of [3401](3401-no-checkpoint-becomes-whole.md), which had been fixed on a later commit than the tester had.

## Fix

See that entry. With its fix the case had a whole checkpoint at least every 58 steps.

## Test

`test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind` in `tests/simulated/jobs/test_recorders.py`.

## Cost

None.

## What did not work

Nothing else was tried.
