# 5238: A temperature `t` in J, ev or KeV is taken for the times

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

A file without times has a series `t` with the unit `J`. `evaluate` took it for the times, so a derivative was about 1e16 for 1 (L11). The units `ev`, `KeV` and `m` do the same. This brings back 4806. In the control the unit is `eV`.
It showed on every try, of two or more, and the control passes.

## Cause

Since the fix of 5145, `t` has the times unless its unit is in the short list `_NOT_OF_TIME`.

## Fix

A `t` with a unit is the times only if that unit looks like one of time. With any other it is a candidate, which the refusal names. So a unit that nobody has thought of is refused, where it was taken for time.

## Test

`test_a_series_that_may_or_may_not_be_the_times_is_named` in `tests/unit/client/test_saved_formats.py`, and the tester's case.

## Cost

Times in an unusual unit need `time`. Any quotient passes for a code's unit of time, as `a/cs` is one.
