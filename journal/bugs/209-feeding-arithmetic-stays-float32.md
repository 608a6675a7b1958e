# 209: The arithmetic that feeds a mean stays float32

State: partly fixed. Harm: wrong. Found by the answers tester.

## How it showed

`(phi / n).mean()` was 0, and the mean of `n * n` was infinite if a list, a roll or a reshape lay between them.

## Cause

Only products and powers started the widening, and it stopped at the first field that was not elementwise.

## Fix

Quotients count as products. A field that passes elements on (a join, roll, list, reshape, window or gradient) knows whether
products lie behind it, and has a float64 twin that sums read (`Passing` in `graph/ir/fields.py`). The derivative of a product is
widened too.

The maximum of such values was made float64 too. That caused worse bugs and was undone: see [1124](1124-clipped-maximum-exceeds-its-cap.md).
So an extreme of a quotient, or of a product behind such a field, still overflows or underflows as NumPy's does.

## Test

`tests/unit/graph/test_precision.py`. The sample `lags-states-2`, which 0.5.0 wrote, has two such states.
For what remains, `test_the_maximum_of_a_tiny_quotient_is_not_zero` and `test_the_maximum_of_a_rolled_or_clipped_product_does_not_overflow` are expected to fail.

## Cost

What is said here of a maximum was measured before that part was undone.

Sums of quotients take float64 arithmetic. A maximum or an alert behind such a field computes it in both precisions: for the
Laplacian of a Laplacian, the memory that is reserved for waiting values rose from under 1.4 pieces to 3.75. It is less since
[1007](1007-jobs-need-several-times-the-memory.md).
Through `evaluate`, on a busy machine, a step of 32 MB took 27 ms for the mean of `x / 3` (22 ms in 0.5.0), and 103 ms for the
maximum of a rolled product (12 ms).

Behind a gradient, a maximum uses float64 only where the field's own value is out of range, and not where an underflow on the
way left a wrong value in range.

## What did not work

Treating every plus sign as arithmetic broke a test that relies on `+x` to keep float32. Only a derivative's is now looked
through.
