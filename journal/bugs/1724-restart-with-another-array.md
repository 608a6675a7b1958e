# 1724: Given-up ranks take the campaign back if the restart has another array

State: fixed. Harm: wrong. Found by a tester of the campaigns' fixes.

## How it showed

As in [1642](1642-given-up-ranks-take-the-campaign-back.md), but the restart declared one more array. The next restart gave 31002199 for 2415.

## Cause

That fix took every run with other arrays for another simulation.

## Fix

A run that the recipe served counts whatever its arrays, as it does elsewhere in the history.

## Test

`test_a_restart_with_other_arrays_counts_against_old_ranks_if_the_recipe_served_it` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
