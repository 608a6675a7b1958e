# 2021: A log whose name a function prints resets its state

State: fixed. Harm: lost. The lead came from a tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [318](318-definitions-mixed.md).

## How it showed

A function loaded a table, and also did `print(f"{D}/run.log")`. Its state started afresh whenever that log had grown, since "a file or an environment variable that it reads has changed".

## Cause

If a call's code reads files and writes none, every string in it is taken for a possible input.

## Fix

Only a file that the code is seen to read counts ([the one rule](../observed-reads.md)).

## The partial fix of 0.6.0

This section and the cost below describe that release.

A constant names no file if it stands only in calls of `print` that call and assign nothing else.

What remains is a name that the function reaches in any other way without reading that file: in a logger's message, in a variable, or in an object of options.

## Test

The analysis `named_only` of `test_a_state_goes_on_whatever_else_has_changed` in `tests/cluster/campaign/test_observed_reads.py`.

## Cost

None for a state of 0.5.0. One that was saved by a build between the two fixes starts afresh once, if its function prints the name of a file that exists.

## What did not work

Leaving out a printed variable was rejected on paper, since the same name may be read through an object. So was counting only the files that an executor is seen to open: Python's audit hooks miss those that HDF5 and netCDF open.
