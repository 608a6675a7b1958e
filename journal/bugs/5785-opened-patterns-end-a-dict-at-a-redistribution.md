# 5785: A dict with 20 small operands from open_dataset ends at a redistribution, with its states (from the fix of 5627; works in f548b603 and b4ebbfcf)

State: fixed. Harm: lost. Found by the tester `takeovers`, a model.

The fix below is superseded by [A copy holds values, or is refused](../values-or-refusal.md).

## How it showed

A dict projects a field of 90 x 90 cells on 20 patterns, `u * xr.open_dataset(path)["eof"][k]`, and sums each over time. The file never changes. At the first redistribution the job ends with "cannot be compiled again", and has 3 results for 6 steps (X3, U1). X4 allows that above 1 MiB, but this job was far below it until now, and nothing warns at `submit`.
It showed in 2 of 2 runs. The control, with 10 patterns, passes. It is a regression: f548b603 and b4ebbfcf give all six totals.

## Cause

By reading: each call has `LAZY_BYTES`, a sixteenth of `MOST_BYTES`, so 17 such calls leave the job without a transcript (campaign/transcripts.py). It does not fall back on samples.

## Fix

The fix of 5627 had caused this. A transcript that is too large with the values of lazy arrays takes samples of them instead.

## Test

`test_many_small_operands_from_a_file_leave_a_job_its_transcript` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

Such a call's arguments are copied twice.
