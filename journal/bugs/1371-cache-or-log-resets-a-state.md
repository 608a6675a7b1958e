# 1371: A cache or a log counts as a file that a function reads

State: fixed. Harm: lost. Found by the tester of analysts' code.

## How it showed

A function tried `np.load("basis.npz")`, and otherwise made the file with `np.savez("basis", ...)`. Its state started afresh in the second batch job. So did that of a function which picked its tables by suffix from `Path(__file__).parent.glob("*")`, in a folder that also held the logs. 0.5.0 does not have this bug, which came with the fix of [bug 318](318-definitions-mixed.md).

## Cause

`campaign/outside.py` takes the two spellings for two files, of which one is only read. And it counts all that a pattern finds.

## Fix

A name that the code uses elsewhere counts as written with `.npy` and `.npz` too. If a pattern takes any ending and the code names some, only files with those count. Both cases pass.

## Test

`test_a_cache_does_not_count_whose_suffix_numpy_adds` and `test_a_log_does_not_count_that_lies_among_the_tables` in `tests/unit/campaign/test_needless_resets.py` failed before the fix.

## Cost

A file with another ending that such code does read is missed, as in 0.5.0.

## What did not work

Nothing else was tried.
