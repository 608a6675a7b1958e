# 320: Recordings change values

State: partly fixed, and no fix is possible for the rest. Harm: wrong. Found by the operator tester.

## How it showed

A record array lost its numbers, a masked -999 came back as data, 2**53 + 1 came back rounded, and `fired` was False at a step without a value. `watch` and the metrics dropped masks too.

## Cause

Values went through `np.asarray` and a cast to text. xarray reads an integer with a fill value as float64. A boolean has no missing value.

## Fix

A record is stored as the text of its numbers. A masked element is missing in recordings, and NaN in tables, summaries and metrics. A large integer never goes into a variable of floats, and `open_results` reads it exactly, as a Python object if the variable has gaps.
A flag is still False at a step without a value, and `test_a_step_without_a_value_has_a_flag_that_is_neither_true_nor_false` is expected to fail.

**Why that stays.** Programs use a recorded flag as a NumPy mask, as in `step[fired]` and `~fired.values`, and those must keep working. Only NumPy's `bool` is a mask, and it has two values for three cases.
Each type with a third value gives wrong answers, or raises, at steps that are `ok`. The row's `status` tells the cases apart, and `to_pandas` has a true missing flag.

## Second opinion

The work on campaigns checked the argument, and it holds. No `ok` row is wrong: each flag that stands for no value is in a row whose `status` says so. A masked flag in an `ok` row is stored as a float, with NaN.

## Test

`test_an_odd_value_is_read_back_as_it_was_and_costs_no_other` and the tests after it in `tests/unit/campaign/test_recording.py`.

## Cost

`open_results` reads single integers at once.

## What did not work

- NaN for a missing flag, as the manual had it, was rejected: NaN counts as true, so `fired.any()` would raise a false alarm for every warm-up step.
- None for a missing flag was built, and undone for [bug 1031](1031-flags-negate-wrongly.md).
- Pandas' nullable `boolean`, which xarray can now hold, was tried with xarray 2026.9. `~fired`, `any` and `notnull` are right. But `~fired.values` gives -1 and -2 again, and `step[fired]`, `x.where(fired)`, `np.flatnonzero(fired)` and `to_zarr` all raise.
- A variable for each member of a record was written first. It took the field's own name away from programs that use it.
