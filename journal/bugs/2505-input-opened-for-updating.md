# 2505: An HDF5 input that is opened with `r+` is not compared

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A step only read from `h5py.File("eq.h5", "r+")`. The file was replaced between two batch jobs, and the state went on with no `reason`, as in 0.6.0.

## Cause

HDF5 writes a flag into each file that it opens in that mode. The file then passed for a log of the analysis, of which nothing is said.

## Fix

Only a file that the code makes, empties or appends to is its output.
HDF5 takes its flag out again when it closes the file, so only the date changes. The observer now notes the date that a file had when it was opened for updating. If that is from before the run, the contents after each step decide.
A log differs by its second step, and is data from then on.

## Cost

Such an input is hashed after each step that opens it. Hashing 100 MiB took 67 ms.
A log that was there before the state began, and was written only once before a checkpoint, passes for an input. A later write then resets that state.

## Test

`test_an_input_that_hdf5_only_marks_while_it_is_open_counts_by_its_contents` in `tests/cluster/campaign/test_observed_reads.py`.

## A file that is kept open

It has the flag in it when the step ends, so at first it was data, and a state went on after it was replaced. A fingerprint now leaves out HDF5's first 48 bytes, which hold the flag, and an open file is looked at after every step.
An open log that is never flushed looks just like an input. It resets the state, which is the safe side, and the manual says to flush it.
