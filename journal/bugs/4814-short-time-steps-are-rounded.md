# 4814: Short time steps are rounded

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

With steps of 2.5 microseconds since the year 1, a derivative was 2.5 and 3.75 for 3.

## Cause

The numbers became dates, which are whole microseconds, and then numbers again.

## Fix

The first number is subtracted, and the rest multiplied by their unit.

## Test

`test_dates_are_neither_rounded_nor_wrapped` in `tests/unit/client/test_saved_formats.py`.

## Cost

`evaluate` on a dataset that xarray has already decoded gets the rounded dates, which cannot be undone. Pass the file as netCDF4 opens it.
