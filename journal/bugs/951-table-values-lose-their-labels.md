# 951: pandas and xarray values lose their labels

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

A `value_counts()` of 7 cold and 1 hot, and one of 1 cold and 7 hot, were both recorded as `[7, 1]`.

## Cause

Only the numbers of such an object were stored.

## Fix

Its index, columns or coordinates are fields of their own, in recordings and in tables. An index that only counts from 0 is left out.

## Test

`test_the_labels_of_a_series_a_frame_and_a_data_array_are_fields` in `tests/unit/campaign/test_recording.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
