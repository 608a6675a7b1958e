# 5626: In map, a write through einsum's diagonal or clip's positional out is silently dropped

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`np.einsum('ii->i', a)[:] = 0` is NumPy's documented way to write a diagonal, and `np.fill_diagonal` is refused in `map`. The write is dropped: a sum was 64 for 56, as `ok`. So is that of `np.clip(a, 0, 1, a)`: 16 for 8. The manual says that such a function is refused (L7, language.md). Through `evaluate`, the views of `np.diag`, `np.broadcast_arrays`, `sliding_window_view` and a real array's `conj()` also differed from NumPy after a write. These are relatives of 4615.
It showed on each of three tries, and the control passes. b4ebbfcf fails too.

## Cause

By reading: `_VIEW_FUNCTIONS` lacks those functions, and `_compute` looks for `out` only among the keywords (graph/dask/lost_writes.py).

## Fix

An `out` that is given by position is passed on by name, so it counts as the keyword does. The views of `einsum`, `diag`, `sliding_window_view`, `broadcast_arrays` and of `atleast_2d` with several arrays are followed, and a real array's `conj()` is that array.
The `out` of `einsum` and `nan_to_num(a, False)` count as `a += b` does. An `out` of floats stays one when booleans or integers are written to it.

The relatives came from a survey. It called every function of NumPy's that dispatches, and every method, with 26 or 10 lists of arguments, wrote to the result or to the operand, and compared the answers with NumPy's.

## Test

`test_a_functions_view_sees_a_later_write_or_is_refused` and the test after it in `tests/unit/graph/test_writes_and_initials.py`, and the tester's case.

## Cost

It caused 5737.
