# 307: A restart drops a step from a state whose lags are large

State: fixed. Harm: lost, wrong. Found by the operator tester.

## How it showed

A sum of a 4 MB field's increments was 11 for 12 after a plain restart. So was that of a small field under a list of 3,000
indices. A scan whose function has no source text started afresh.

## Cause

Large lags rested on leased pieces, which do not outlive their run. A saved chunk could describe only a box, and not a list.

## Fix

In a recipe, an analysis whose scan takes in a lag or a window carries that past as state, whatever the size. Saved chunks
can hold lists. If only a part of a scan is kept, its lags are padded for other ranks as the scan is.
[306](306-edit-drops-a-step-from-a-state.md) has the rest of the design.

A function without source text counts by all of its bytecode and by Python's version, and is no longer tied to one cluster.
A chunk of a lag that exceeds the 2 GiB of a NumPy record is saved as a dict of arrays.

## Test

`test_a_scan_misses_no_step_at_a_restart` in `tests/unit/campaign/test_earlier_lags.py`, with nine kinds of input. An older test
asserted that a large lag is not saved, and now asserts that only where no scan needs it.

`test_a_past_that_is_too_large_for_a_record_goes_on_too` lowers that limit to 0. Once, a real lag of 2.3 GB on one rank was saved and resumed on a worker of 40 GB, with the right sum.
`test_a_function_without_source_counts_by_its_bytecode` is in `tests/unit/campaign/test_identity.py`. An older test there asserted that such a function starts afresh, and now asserts that it goes on.

## Cost

Such an analysis keeps one more copy of the field for each step of its lag, on two workers and in each saved state. That holds for
a sketched POD of a derivative too. The state of `time_average(derivative(x))` on a rank's 4 MiB grew from 12 to 16 MiB. The time was not measured.
A function without source text starts afresh under another minor version of Python, and so does one whose state 0.5.0 saved.

## What did not work

Saving the leased pieces in place of carrying them was rejected on paper: they are gone by the time that a checkpoint is saved.
