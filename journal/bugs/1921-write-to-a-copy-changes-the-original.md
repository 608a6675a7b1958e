# 1921: Inside `map` and `scan`, a write to a copy changes the original too

State: fixed. Harm: wrong. Found by the fourth tester of the clients. 0.5.0 has it too.

## How it showed

A function made `floored = n.astype("float64")`, set its negative elements to 0, and returned `(n - floored).sum()`. For a float64 field that was 0 as `ok`, where NumPy gives -22.5. For a float32 field it was right.

## Cause

Dask returns the operand itself from a call that has nothing to do, and an assignment changes a Dask array in place. So both names saw the write. It is the reverse of [1635](1635-write-through-a-view-inside-map.md).

## Fix

While a function is traced, each call that copies in NumPy returns a new array (`graph/dask/copies.py`), unless it is given `copy=False`.
To find those calls, every function and method of NumPy was tried with 18 sets of idle arguments, on one and two axes. Four methods and 14 functions returned their operand where NumPy's result shares no memory with it. After the fix none does.

## Test

`test_a_write_reaches_the_operand_of_an_idle_call_only_if_it_would_in_numpy` in `tests/unit/graph/test_writes_and_initials.py`. Twelve of its fifteen calls fail without the fix. The tester's case passes.

## Cost

None in the graph. Dask's own functions, such as `da.pad`, keep Dask's meaning.

## What did not work

Copying every result that is an operand was rejected on paper. `np.asarray` and `np.atleast_1d` return theirs in NumPy too, and a write to those would then be lost.
