# 5273: After a `touch` during a run, or with a date in the future, a file's later edits no longer reset a state

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A step reads a table. It is touched once during the first batch job, as one does against a purge of old files, and its contents stay. It is then edited between two batch jobs. The sum goes on with both gains: `ok` 510 since step 0, with no `reason` at the restart, where 500 since step 10 is right (G7, K7). The manual says that a file counts by its contents. One step of the run before says, falsely, that the file has changed. It showed in 2 of 2 runs. With the argument `ahead` the file has a date two minutes in the future, as a file server's clock may give it, and the same happened in the one run of that. The control, which leaves the date alone, passes.

## Cause

By reading: `Watcher._fingerprint` (executor/reads/watcher.py) takes any file for data whose date lies after the watcher began, without comparing its contents, unless it was opened for updating.

## Fix

A file is data once its contents are seen to change, or if it was made during the run. A new date alone shows neither. It was made during the run only if it has not been read before, its folder has a new date too, and its own lies less than a second ahead.

## Test

The three lines with `os.utime` in the table of `tests/unit/executor/test_reads.py`.

## Cost

A file that changes is hashed once more. On a file server whose clock is over a second ahead, the files that a simulation writes for each step are compared, and removing them resets the state.

## What else was tried or weighed

A file's time of birth would tell for certain, but Python has no call for it on Linux, and many network file systems do not keep it. So one case is left: a file that is touched after an executor has begun and before that has first read it, in a folder that has also changed. Its result says that the file counts as data.
