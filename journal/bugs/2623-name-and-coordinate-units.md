# 2623: A DataArray's name and its coordinates' units are no part of a definition

State: fixed. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A function scaled by `profile.r.units`, which went from "m" to "cm". The average went on: 230 for 5.8. So it did when a function used the array's name.

## Cause

The fix of [2512](2512-text-attribute-of-a-data-array.md) took only the array's own attributes.

## Fix

If one of the analyst's functions gets the array, these count too.

## Test

Two cases in `tests/unit/campaign/test_identity.py`.
