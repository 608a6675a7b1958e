# 4815: Dates wrap after 292 years

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

In a run from 1850 to 2200, day 109572 had the time of day -103932.

## Cause

The difference of two dates overflowed 64 bits of nanoseconds.

## Fix

A file's numbers never become dates. Dates that the analyst gives are subtracted as whole seconds and fractions.

## Test

`test_dates_are_neither_rounded_nor_wrapped` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
