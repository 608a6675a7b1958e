# 1452: A copied variable loses a tie that no other variable shows

State: partly fixed. Harm: wrong. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A helper's function wrote a work array through a view, and the analyst tried it once. The cluster then gave 140, 140, 140 as `ok` for 140, 280, 420.
That took a view of over 16 MiB, a view in a closure, or a `ctypes` pointer that the import had made.

After `OPTIONS["verbose"] = True`, `OPTIONS["edge"] is PERIODIC` was false if a closure held `PERIODIC`, or if an object with a lock or with an unseeded generator held it too.

## Cause

The changed variable is replaced by a copy. Closures, pointers and variables that differ between imports keep the workers' original. A group that cannot be pickled goes as separate copies, with no warning. See [1361](1361-setting-cuts-shared-memory.md).

## Fix

An array that shares its base with a variable that the function writes is no longer sent, which mends the large view. The other forms remain.

## Test

`test_a_view_in_a_closure_stays_a_view` in `tests/unit/graph/test_ties.py` is expected to fail.
