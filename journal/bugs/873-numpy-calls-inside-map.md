# 873: Some NumPy calls inside `map` give other numbers than NumPy's

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

`np.multiply(n, n, dtype='f8')` was infinite, `lstsq` of a rank-deficient matrix gave 1e15, `einsum` of booleans counted, int8 `@`
half wrapped, and `insert` changed the type.

## Cause

Dask answers those calls in its own way, and Tailrace corrected neither them nor any ufunc.

## Fix

A ufunc's operands are cast as NumPy would cast them, and the other calls are replaced. `lstsq` solves the small triangular system
with NumPy's own.

The tester also saw that `a[1, :, [3, 0]]` came out transposed, which is Dask's own indexing. While the function is traced, an index
with a list now has NumPy's order of axes (`graph/dask/numpy_indexing.py`). That holds for assignments and beside `None` too, where
Dask mostly raised. Code in Dask and xarray still gets Dask's order, since it counts on it.

## Test

`test_numpy_calls_inside_map_give_numpys_answer` in `tests/unit/graph/test_mistakes.py`.

For indexing, `test_an_integer_and_a_list_with_a_slice_between_them_index_as_in_numpy_inside_map` and the two tests after it.
Of 1,500 random indices and assignments, all agreed with NumPy.

## Cost

A function that was written for Dask's order must drop its transpose. Another library that counts on that order now gets NumPy's.

## What did not work

`astype` did nothing after `@`, because Dask declares int8 for chunks that are int64.

Moving the value's axis was not enough for an assignment. Dask's own code miscounts the axes after an integer, so integers become slices.
