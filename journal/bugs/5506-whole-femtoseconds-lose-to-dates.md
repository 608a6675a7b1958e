# 5506: Whole times in fs, ps or µs lose to the dates of writing

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A file's axis `tau` has 0.0, 1.0 and 2.0 with the unit `fs`, and a variable has the dates of writing. `evaluate` took the dates, and a derivative was 0.0017 for 1 (L11). The manual says that a coordinate is a count only if it has no unit of time, and names `fs` and `a/cs` as such. The units `ps`, `µs`, `Seconds` and `a/cs`, and the integers 0, 10 and 20, do the same. With `ms` or `ns` it is right. This is what remains of 5237. The last release is right.
It showed on every try, of two or more, and the control passes.

## Cause

`_is_whole` knows only the units of `_seconds_in`, and not those of `_OF_TIME`.

## Fix

Every unit of time that the reader knows keeps whole numbers from being a count.

## Test

`test_whole_times_with_any_unit_of_time_win_over_the_dates_of_writing` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
