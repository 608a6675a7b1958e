# 2621: What `lexists` or `islink` finds is no input

State: fixed. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A recipe chose a gain by `os.path.lexists("flag")`. The file appeared, and the average went on: 787 for 869.

## Cause

`lstat` was not observed.

## Fix

It counts as `stat` does. So a folder's presence still does not count, nor that of a link which leads nowhere.

## Test

The line with `islink` in `tests/unit/executor/test_reads.py`.
