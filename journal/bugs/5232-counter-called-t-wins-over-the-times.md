# 5232: A counter called `t` is taken for the times, beside a variable `time`

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A netCDF file's axis `t` has the coordinate 0, 1, 2, 3. Its variable `time` has microseconds, with the unit `s` and `standard_name = "time"`. `evaluate` took the counter, and a derivative was 1 for 1e6. The manual says that the coordinate serves "unless it only counts the steps" (L11, Y2). It is the same for a counter of floats, beside `t_array` or `sim_time`, and for an axis `Time` beside `XTIME`. This is a relative of 5146. In the control the axis is `step`.
It showed on every try, of two or more, and the control passes. The last release passes this case.

## Cause

`find_times` sees that the axis' own coordinate is a count, but then finds it again among the attached arrays, by its name, before it looks at the file's others.

## Fix

A counting coordinate is no longer found again by its name. It gives way to an array on the same axis that is named as times. Beside any other evident times, such as dates, the file is refused as ambiguous.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`, and the tester's case.

## Cost

A file with integers on an axis `t` and a series of dates now needs `time`.
