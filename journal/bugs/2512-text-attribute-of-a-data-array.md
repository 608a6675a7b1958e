# 2512: A DataArray's attributes of text are no part of a definition

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A function chose a mass by `profile.species`, which went from "D" to "T". The state went on. So it did for an attribute that was a list.

## Cause

Only units and numbers counted, on the guess that all else is a description.

## Fix

If one of the analyst's functions gets the array, every attribute counts but `history`.

## Test

The case with an attribute of text in `tests/unit/campaign/test_identity.py`.
