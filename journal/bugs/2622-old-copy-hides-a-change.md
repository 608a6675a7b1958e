# 2622: An old copy in the new working folder hides a change of the file that is read

State: fixed. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A step read a file beside the recipe. The next batch job ran in a subfolder with a copy of that file, and the original was edited. The average went on: 787 for 869.

## Cause

The namesake in the new folder was compared in place of the file.

## Fix

An absolute path may mean either file, so both must be unchanged, unless the function's paths are known to have moved.
The price is a needless reset if a campaign moves, a library makes its relative path absolute, and the file in the old folder is then edited.

## Test

`test_an_old_copy_in_the_new_folder_hides_no_change_of_the_file_that_is_read` in `tests/cluster/campaign/test_observed_reads.py`.
