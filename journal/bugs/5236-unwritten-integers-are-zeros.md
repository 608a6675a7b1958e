# 5236: `replay` reads unwritten integers as zeros in a variable-based series

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

The second iteration of a variable-based BP5 series lacks half of an int64 mesh. `replay` published `[7, 7, 0, 0]` as `ok`, and ended with the status 0 (Y2). This is what remains of 5144. The control is file-based, and `replay` refuses that iteration.
It showed on every try, of two or more, and the control passes.

## Cause

Such a series lists blocks that an iteration lacks. The fix of 5144 fills a buffer of floats with NaN, but one of integers with 0.

## Fix

Integers are read into a buffer of an unlikely number. If that number remains anywhere, they are read again over zeros. Cells that differ were never written, and their iteration is refused.

## Test

`test_integers_that_one_step_of_a_variable_based_series_lacks_are_refused` and the test after it in `tests/unit/client/test_saved_openpmd.py`, and the tester's case.

## Cost

Bytes and booleans are often read twice.
