# 1635: A write through a view inside `map` is dropped

State: fixed. [Bug 4615](4615-write-inside-map-is-dropped.md) ended what remained. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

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

The tracer notes each write to a view, and each operator in place. It refuses the function if the outcome of one is never used, while the array that NumPy would have changed is (`graph/dask/lost_writes.py`).

**What remains:** a function that uses both the written slice and its array gets Dask's meaning, as do `out=`, a write through `.real`, and a slice that was taken before its array was written to. A function that was written for Dask looks just the same, and the manual promises it Dask's arrays. The manual now says that slices are no views.
Outside `map`, `field -= ...` binds the name anew, as it does for any value that cannot be changed.

## Test

`test_a_write_inside_map_counts_or_is_refused` in `tests/unit/graph/test_writes_and_initials.py` has six spellings. Another test shows that a function which uses both arrays gets exactly plain Dask's answer.

## Cost

A function with such a write that is simply dead code is refused too.

## What did not work

Refusing every use of an array after a write to its slice was rejected on paper. `core = a[1:-1]; core -= core.mean()` beside `a.max()` is right in Dask, and ran in 0.5.0.

The first version looked for the outcome among the graph's layers, and so refused `a[1:-1] += b`.
