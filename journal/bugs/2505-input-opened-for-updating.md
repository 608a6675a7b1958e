# 2505: An HDF5 input that is opened with `r+` is not compared

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A step only read from `h5py.File("eq.h5", "r+")`. The file was replaced between two batch jobs, and the state went on with no `reason`, as in 0.6.0.

## Cause

HDF5 writes a flag into each file that it opens in that mode. The file then passed for a log of the analysis, of which nothing is said.

## Fix

Only a file that the code makes, empties or appends to is its output. This one does change during the run, so by the rule it is data, and the first `reason` now says that no change of it resets the state. The manual says to open inputs with `"r"`.

## Test

`test_an_input_that_hdf5_marks_when_it_opens_it_is_said_to_be_data` in `tests/cluster/campaign/test_observed_reads.py`.

## What remains

The state still goes on after such a file is replaced. Comparing contents in place of dates was not built: it would hash the file on every step, and reset the state of a function that keeps its HDF5 log open.
