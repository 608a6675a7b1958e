# 2484: Numbers that are computed from flags turn back into flags

State: fixed. Harm: wrong. Found by the tester of endings, files and the dashboard.

## How it showed

If some step had no value, `(fired.astype(float) * step).sel(step=3)` was True, and so was the NaN of the missing step. Such a table could not be saved with `to_netcdf` or `to_zarr` either.

## Cause

The fix of [320](320-values-recorded-wrongly.md) holds flags in a subclass of NumPy's array, which made a mask of any selection without None. NumPy hands a subclass on to what is computed from it.

## Fix

A selection becomes a mask only if it holds nothing but flags. The variable's encoding has xarray write 0, 1 and NaN.

## Test

`test_numbers_that_are_computed_from_flags_with_gaps_stay_numbers` and the test after it in `tests/unit/campaign/test_recording.py`.

## Cost

A saved copy has floats, in which a gap counts as true.

## What did not work

An encoding of `int8` with a fill value fails, because xarray tries to round the objects.
