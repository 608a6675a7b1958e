# 4807: Replay and evaluate differ on durations

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

On an axis of durations `evaluate` counted seconds, and `replay` the stored milliseconds: a derivative of 0.003 for 3.

## Cause

`replay` opened files with options of its own, which left durations undecoded.

## Fix

Durations that xarray has saved are converted by their unit, in the one place that converts dates.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
