# 1492: An edit to a field that is read across widths of floats is dropped

State: fixed. Harm: wrong. Found by the second tester of the language's fixes.

## How it showed

Where `open_results` had merged float32 and float64 rows, `ds.value.values[0] = 5` did nothing, and `ds.value[0] = 5` raised a `TypeError`. Both work on every other variable.
The fix of [1384](1384-recorded-extreme-is-nan.md) caused it, so no release has it.

## Cause

The merged variable was a bare lazy array. It read its rows afresh each time, and could not be written to.

## Fix

It has the two wrappers that xarray puts around each variable that it opens: a cache in memory, and a copy on the first write.

## Test

`test_a_field_that_is_read_across_widths_of_floats_can_be_edited_in_memory` in `tests/unit/graph/test_indices_and_extremes.py`. It also checks that the recording is unchanged.

## Cost

Once it has been read whole, the variable stays in memory, as any other does.

## What did not work

Nothing else was tried.
