# 5266: A state goes on after a table under `~/.cache` has changed

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A step's own function opens `~/.cache/rates/carbon.txt`, where tools that download data put it. The table changes between two batch jobs. The sum at step 9 is `ok` 505 since step 0, with no `reason`, where 500 since step 5 is right (G7, K7). It showed in both of two setups, and the control without the change passes. The manual leaves out only the files of installed packages and of the system, and does not name this folder.

## Cause

By reading: `_SYSTEM_FOLDERS` (executor/reads/subjects.py) has all of `~/.cache`, whoever opens the file.

## Fix

In `~/.cache`, only a folder that has the name of a large installed package is left out, and that of fontconfig.

## Test

The two lines with `.cache` in the table of `tests/unit/executor/test_reads.py`.

## Cost

None.
