# 5264: A state goes on after a folder is removed whose presence it asks about

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A step's function chooses its gain by `os.path.exists("calibrated")` or `isdir`. The folder is removed between two batch jobs. The sum at step 9 is `ok` 505 since step 0, with no `reason`, where 500 since step 5 is right (G7, K7). It showed in both of two setups, and the control without the change passes. A folder that appears is noticed.

## Cause

By reading: `Picker.pick` (executor/reads/subjects.py) drops every presence for which `os.path.isdir` holds, even if the analyst's own code has asked. It is a relative of 4220, whose fix looks at the caller only for `.py` files.

## Fix

A folder counts if the analyst's own code asks about it, as a Python file already did. One that the analysis makes or writes in is its output, and is not compared.

## Test

The lines with `isdir`, `exists` and `mkdir` in the table of `tests/unit/executor/test_reads.py`.

## Cost

Each `stat` of an observed function looks at its caller.

## What else was tried or weighed

Counting every folder that the analyst's call touches would have counted those on the way of `resolve` and `mkdir(exist_ok=True)`.
