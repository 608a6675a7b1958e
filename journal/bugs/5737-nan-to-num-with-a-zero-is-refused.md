# 5737: map refuses np.nan_to_num(a / b, 0), and no upgrade step says so (the cost of 5626; works in f548b603 and b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `functions`, a model.

## How it showed

People write `np.nan_to_num(x, 0)` for "replace by 0", and NumPy gives what they mean. With a temporary as `x`, `map` gave the right answer, and now raises `TypeError` (U1). So does `r = np.einsum(..., out=np.zeros_like(a))`. The entry of 5626 names the first as a cost, but CHANGELOG.md has no upgrade step for either. The obvious repair, `nan=0`, is refused in `map` too.
It showed in 3 of 3 runs. The control leaves out the 0, and passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

`_for_dask` refuses the call outright (graph/dask/numpy_calls.py). Noting it as a write that the operand misses would refuse only a function that uses the operand again.

## Fix

The fix of 5626 had refused every such call. It now counts as `a += b` does: the result is right, and the function is refused only if it uses the old array again. So does the `out` of `einsum`.

## Test

`test_nan_to_num_may_work_in_place_on_an_array_that_is_not_used_again` in `tests/unit/graph/test_writes_and_initials.py`, and the tester's case.

## Cost

None.
