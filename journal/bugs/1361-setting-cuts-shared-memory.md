# 1361: A helper's variables no longer share their memory on the workers

State: fixed. Harm: wrong. Found by the tester of the fixes to analysts' code. The second fix of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

A helper had `INNER = PAD[1:-1]`, and its function wrote one and read the other. After one `evaluate`, the cluster gave 2, 2, 2 as `ok` for 121, 242, 363. With `np.empty` it took no trial at all. And after `OPTIONS["verbose"] = True`, `OPTIONS["edge"] is PERIODIC` was false.

## Cause

Each variable that differed from a fresh import was replaced by a copy of its own.

## Fix

Variables that share an object or an array's memory go in one pickle, which keeps views as views, and are set together (`executor/sharing.py`). The tester's five forms pass.

## Test

`shared_object`, `same_object` and `work_array_and_view` in `tests/cluster/own_code/cases.py`.

## Cost

If a call has a setting that is no constant, its other variables are searched once more. One that is unchanged and over 16 MiB stays behind, and so does the tie of a group that cannot be pickled.

## What did not work

Changing the worker's object in place was rejected on paper. It is wrong where the analyst has bound the name to a new object, and another variable still has the old one.
