# 320: Recordings change values

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

A record array lost its numbers, a masked -999 came back as data, 2**53 + 1 came back rounded, and `fired` was False at a step without a value. `watch` and the metrics dropped masks too.

## Cause

Values went through `np.asarray` and a cast to text. xarray reads an integer with a fill value as float64. A boolean has no missing value.

## Fix

A record is stored as the text of its numbers. A masked element is missing in recordings, and NaN in tables, summaries and metrics. A large integer never goes into a variable of floats, and `open_results` reads it exactly, as a Python object if the variable has gaps.
A flag is None at a step without a value, in `open_results` and `to_xarray`. The stores are unchanged, so older recordings gain too.

Only NumPy's `bool` is a mask, and it has two values for three cases. So the question was which type with a third value is never silently wrong. These were tried with xarray 2026.9, on the flags missing, False, True:

| Type | Silently wrong | Raises |
|---|---|---|
| Floats with NaN | `any`, `flatnonzero` and `where(drop=True)` take the gap for a firing. | `~`, masks |
| Pandas' nullable `boolean` | `~fired.values[1:]` is -1 and -2. | Masks, even `fired == True`; `where`, `to_zarr`, `to_netcdf`, `plot` |
| Python's `bool` and None | `~` gives -1 and -2 ([bug 1031](1031-flags-negate-wrongly.md)). | Masks |
| An `IntFlag` of one bit, and None (chosen) | Nothing that was tried. `if` takes None for false, as always in Python. | `~`, masks and `plot`, while a gap is in the selection |

A selection without a gap becomes NumPy's `bool` again. So a program that first picks the `ok` rows, as the manual advised, works as before.
We had argued that no fix was possible, because every mask had to keep working. An error with an easy way out is better than a gap that reads as quiet.

## Test

`test_an_odd_value_is_read_back_as_it_was_and_costs_no_other` and the tests after it in `tests/unit/campaign/test_recording.py`.

## Cost

`open_results` reads single integers at once, and up to 16 million flags that have gaps. `step[fired]` raises if a step has no value.

## What did not work

- A variable for each member of a record was written first. It took the field's own name away from programs that use it.
