# 2624: A state goes on whose steps use the name or the parent of a new working folder

State: fixed. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A step took its gain from the name of its working folder, or read `Path.cwd().parent / "gain"`. The next batch job ran in a folder with another name, or under another parent. The average went on with no `reason`: 787 for 869.

## Cause

Since [2507](2507-new-folder-resets-a-state.md), the new folder's path counts as the old one's. That is true only of what is read inside it. A step's own call of `getcwd` is not observed.

## Fix

Nothing can observe what a function does with a path that it holds. So such a path counts as text again, as in 0.6.0, and the second trace of 2507 is gone.
A step that asks for its working folder reads the variable `PWD`. Libraries that make a path absolute for themselves do not.
Only two folders are left out of a digest, since the analyst did not ask for them: that of a dataset's file inside xarray's objects, and `TMPDIR`.

## Cost

A chain with a folder for each batch job resets a state whose function holds `Path.cwd()`, or the `__file__` of a recipe that is copied along. The `reason` says that it starts afresh, and a relative path avoids it.

## What did not work

On paper, the move could be accepted only if the steps had read something inside that folder. But a step may both read there and use the name.

## Test

`test_a_state_starts_afresh_whose_steps_take_a_number_from_their_folders_name` in `tests/cluster/campaign/test_observed_reads.py`.
