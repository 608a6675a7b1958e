# 1961: A replaced array overwrites its original if the helper calls C

State: partly fixed. Harm: wrong. Found by the tester of the fixes to digests. The second fix of [1452](1452-copy-cuts-a-hidden-tie.md) caused it. 0.5.0 ignores such a setting altogether.

## How it showed

A helper used `ctypes` and had `W = P["a"]`. The recipe set `h.W = 3 * h.P["a"]`. On the workers `P["a"]` changed too, which gave 33 for 31, as `ok`.

## Cause

Beside compiled code, every changed array was set in place, in case a library had kept its address. Values alone do not show whether the analyst filled an array or replaced it.

## Fix

That now holds only for an array that an import makes full of zeros, as work arrays are. Three of the tester's four forms pass.

**What remains** is the fourth: an array of zeros that the import also puts in a container, and that the analyst replaces.

## Test

`test_an_array_that_is_replaced_beside_compiled_code_leaves_its_original_alone` in `tests/unit/graph/test_ties.py` fails without the fix. Its case with zeros is expected to fail.

## Cost

A table of other values whose bare address a library has kept is part of 1452 again.

## What did not work

Undoing all of that fix was rejected. A trial call would again give stale values from a C library's work array, which 0.5.0 gets right.
