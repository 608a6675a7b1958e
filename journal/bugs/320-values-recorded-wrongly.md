# 320: Recordings change values

State: partly fixed. Harm: wrong. Found by the operator tester.

## How it showed

A record array lost its numbers, a masked -999 came back as data, 2**53 + 1 came back rounded, and `fired` was False at a step without a value. `watch` and the metrics dropped masks too.

## Cause

Values went through `np.asarray` and a cast to text. xarray reads an integer with a fill value as float64. A boolean has no missing value.

## Fix

A record is stored as the text of its numbers. A masked element is missing in recordings, and NaN in tables, summaries and metrics. A large integer never goes into a variable of floats, and `open_results` reads it exactly, as a Python object if the variable has gaps.
A single flag is None at a step without a value. An array of flags is still False there, and so is any flag in plain xarray.

## Test

`test_an_odd_value_is_read_back_as_it_was_and_costs_no_other` and the tests after it in `tests/unit/campaign/test_recording.py`.

## Cost

`open_results` reads single integers and flags at once. A flag with gaps is no longer a boolean array, so indexing by it needs `== True`.

## What did not work

- NaN for a missing flag, as the manual had it, was rejected: NaN counts as true, so `fired.any()` would raise a false alarm for every warm-up step. The tester's case calls `.item()` on the flag, so it has no verdict with None.
- A variable for each member of a record was written first. It took the field's own name away from programs that use it.
