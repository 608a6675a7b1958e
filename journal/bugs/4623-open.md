# 4623: A recording's CSV rounds large ids

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

A recording's CSV of `top` rounded ids above 2^53, and its plot drew padded rows as id 0.

## Cause

A recorded table is a dict of padded columns, and each was drawn as a curve of floats.

## Fix

A list of integers that floats would round is shown as text. Rows that are not `found` are gaps.

## Test

`test_a_recorded_table_has_every_digit_of_its_ids_and_no_padded_row` in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

Such ids have no CSV on the page. `open_results` has them all.
