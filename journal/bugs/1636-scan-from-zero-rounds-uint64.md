# 1636: A scan of uint64 from a plain 0 is rounded

State: fixed. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

A running maximum of the uint64 values `2**60 + 1` and `2**60 + 2`, with `initial=0`, gave `2**60` twice, as `ok`. With `np.uint64(0)` it was right.

## Cause

`_lazy` in `graph/dask/scans.py` turns the Python number into an int64 array, and int64 with uint64 gives float64. In NumPy a Python number takes the array's type.

## Fix

A plain `0` is ambiguous here, so the step fails once the choice matters. If a scan has uint64 input and starts from a plain int, it is traced once more from `np.uint64`.
A part of the state that would then stay uint64, but is float64, fails its step from `2**53` on. The reason names both ways out.

The same rule covers the scan's outputs, as in `count + now`.

## Test

`test_a_scan_from_a_plain_zero_never_rounds_its_uint64_state` in `tests/unit/graph/test_writes_and_initials.py` fails without the fix. The two tests after it guard against the attempts below. The third has a rounded output.

## Cost

Such a scan's function is called once or twice more at `submit`.

## What did not work

Starting from uint64, as NumPy would, breaks programs that work. The sum of any unsigned array is uint64, and `now - before` for the sums 5 and 3 then gave 18446744073709551614 where it gives -2. Their saved states, which are float64, would also start afresh.

The first guard looked at the input instead of the state. It would have failed a sum of floats over particles that are picked by large uint64 ids.
