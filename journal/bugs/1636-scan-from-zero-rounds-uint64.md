# 1636: A scan of uint64 from a plain 0 is rounded

State: open. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

A running maximum of the uint64 values `2**60 + 1` and `2**60 + 2`, with `initial=0`, gave `2**60` twice, as `ok`. With `np.uint64(0)` it was right.

## Cause

`_lazy` in `graph/dask/scans.py` turns the Python number into an int64 array, and int64 with uint64 gives float64. In NumPy a Python number takes the array's type.

## Fix

None yet.

## Test

`test_a_scan_from_a_plain_zero_keeps_uint64` in `tests/unit/graph/test_writes_and_initials.py` is expected to fail.
