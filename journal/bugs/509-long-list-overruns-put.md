# 509: A long list overruns `put`

State: fixed. Harm: promise. Found by the record tester.

## How it showed

One mask over an admitted 148 MB made `put` take 0.35 to 0.75 s.

## Cause

NumPy picks listed elements at 3 to 12 ns each, and admission allowed 4 ns for one of float32.

## Fix

Admission allows 25 ns for each, and adds that to the time for [boxes](501-many-boxes-stall-put.md). The case's job is refused, with the `put_timeout` that it needs.

## Test

`test_an_element_that_a_list_picks_counts_for_more_than_its_bytes` in `tests/unit/scheduler/test_budget.py`.

## Cost

By default lists may pick 8 million elements of a rank. A list along the slowest axis is quicker, but counts the same, since the scheduler does not know the layout.
