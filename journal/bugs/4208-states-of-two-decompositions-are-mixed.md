# 4208: States of two decompositions are mixed

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A time average of per-block sums mixes two decompositions: [5.5, 6.5] for [7, 5], `ok`, `since=0`, no `reason`, at a restart and also with `redistribute`. It takes only an unrelated analysis `sums[:, 1]` in the recipe, which raises in the single-block trial, whose errors are swallowed (campaign/recipes.py:78).

## Fix

None has landed.

## Test

`tests/known/cases/leads/states_of_two_decompositions_are_mixed.py`, as an expected failure.
