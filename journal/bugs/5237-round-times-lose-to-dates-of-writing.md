# 5237: Times that are whole numbers lose to the dates of writing

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A file's axis `tau` has the times 0.0, 10.0, 20.0 and 30.0 in the code's unit, and a variable has the date at which each output was written. With `time_dim="tau"`, `evaluate` took those dates, and a derivative was 0.016 for 0.1 (L11). Beside a variable `cpu_time` the file is refused instead. In the control the times are 0.5, 10.5 and so on.
It showed on every try, of two or more, and the control passes. The last release passes this case.

## Cause

Since the fix of 5146, any coordinate of whole floats without a unit of time is a count.

## Fix

Whole floats count steps only if they rise by 1, or if the axis has `step`, `iter` or `cycle` in its name. Others are the times, unless the file has an array that is named as such.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`, and the tester's case.

## Cost

Times of 0.0, 1.0 and 2.0 without a unit still pass for a count.
