# 5545: An old folder that gains a file during the run no longer counts, so a state goes on after it is removed (5264 again, from the fix of 5464)

State: fixed. Harm: wrong. Found by the tester `launches`, a model.

## How it showed

A function gives 1 if `os.path.isdir("calibration")`, and otherwise 100. The folder is older than the cluster. After the job is ready and before its first step, another program makes a file in it, and one in its parent. The folder is removed between two batch jobs. The sum at step 5 is `ok` 303 since step 0, where 300 since step 3 is right (G7, K7, and the row on `os.path.exists` in reference.md). It showed in 2 of 2 runs. The control makes no file, and passes. b4ebbfcf fails too, since no folder counted there.

## Cause

By reading: `Watcher._fingerprint` takes a folder for one that was made in the run if its own date and its parent's are new. But a folder's date moves with each entry that is made in it, as when a simulation writes its first output and its log.

## Fix

The fix of 5464 had caused this. A folder was made during the run only if its time of birth says so.

## Test

The line with `os.utime('tables')` in the table of `tests/unit/executor/test_reads.py`.

## Cost

Where the file system keeps no time of birth, every folder that a function asks about is compared, and so removing an old output folder resets the state.
