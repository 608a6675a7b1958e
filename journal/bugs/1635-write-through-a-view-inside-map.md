# 1635: A write through a view inside `map` is dropped

State: open. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

Inside `map` or `scan`, these writes changed nothing, and the step was `ok`. The same functions are right under `apply`.

| The function | Its sum | NumPy's |
|---|---|---|
| `inner = slope[:, 1:-1]`, then `inner[:] = a[:, 2:] - a[:, :-2]` | 0 | 11 |
| `a[1][3] = 0` | 31 | 21 |
| A helper that does `a /= a.max()` | 31 | 3.1 |

So did `a.T[0] = 0`, `a.real[0] = 5`, `out=a[0]` and `for row in a: row -= row.mean()`.
Outside `map`, `for field in (phi, n): field -= ...` also leaves the virtual arrays as they were, and is not refused. That was seen in `evaluate`.

## Cause

A slice of a Dask array is a new array, and no view. Its `/=` binds the name to a new array, as a virtual array's does.
That is Dask's own meaning. But `a[1, 3] = 0` works as in NumPy, and nothing tells the analyst that these spellings do not.

## Fix

None yet. The tracer already replaces `__getitem__` and `__setitem__`, so it could refuse a write to what a basic index has returned.

## Test

`test_a_write_inside_map_counts_or_is_refused` in `tests/unit/graph/test_writes_and_initials.py` is expected to fail.
