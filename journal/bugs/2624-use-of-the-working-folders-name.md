# 2624: A state goes on whose steps use the name or the parent of a new working folder

State: open. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A step took its gain from the name of its working folder, or read `Path.cwd().parent / "gain"`. The next batch job ran in a folder with another name, or under another parent. The average went on with no `reason`: 787 for 869.

## Cause

Since [2507](2507-new-folder-resets-a-state.md), the new folder's path counts as the old one's. That is true only of what is read inside it. A step's own call of `getcwd` is not observed.

## Why it is open

Counting the folder would reset every chain whose batch jobs have folders of their own.
Work such a number out at the top of the recipe, and open `../gain` by that relative path. Both were noticed.

## Test

`test_a_state_starts_afresh_whose_steps_take_a_number_from_their_folders_name` in `tests/cluster/campaign/test_observed_reads.py` is an expected failure.
