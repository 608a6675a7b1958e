# 2861: A restart drops lags and windows that differ in their number of axes

State: fixed. Harm: lost. Found by the test of random chains, before any release.

## How it showed

A sum of the change of a window left out the first step after a restart, and its `reason` said that the earlier state lacked its lags.

## Cause

A table of chunks pads every box to the most axes of any. [The outline](../fan-in.md) merged the padded boxes, so a chunk gained an axis and matched no other.

## Fix

Only a chunk's own axes are merged.

## Test

An example of `test_a_sum_of_any_chain_misses_no_step_at_a_restart` in `tests/unit/graph/test_random_analyses.py`.
