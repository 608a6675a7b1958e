# 873: Some NumPy calls inside `map` give other numbers than NumPy's

State: partly fixed. Harm: wrong. Found by the clients' tester.

## How it showed

`np.multiply(n, n, dtype='f8')` was infinite, `lstsq` of a rank-deficient matrix gave 1e15, `einsum` of booleans counted, int8 `@`
half wrapped, and `insert` changed the type.

## Cause

Dask answers those calls in its own way, and Tailrace corrected neither them nor any ufunc.

## Fix

A ufunc's operands are cast as NumPy would cast them, and the other calls are replaced. `lstsq` solves the small triangular system
with NumPy's own. Still open: the tester saw that `a[1, :, [3, 0]]` on a Dask array comes out transposed, which is Dask's own
indexing.

## Test

`test_numpy_calls_inside_map_give_numpys_answer` in `tests/unit/graph/test_mistakes.py`.

For what remains, `test_an_integer_and_a_list_with_a_slice_between_them_index_as_in_numpy_inside_map` there is expected to fail.

## Cost

None that was measured.

## What did not work

`astype` did nothing after `@`, because Dask declares int8 for chunks that are int64.
