# 2144: After the upgrade, an unedited function is recorded with another definition

State: fixed. Harm: promise. Found by the tester of the fixes to closures and memory. The fix of [1865](1865-trial-of-a-helper-beside-the-recipe.md) caused it.

## How it showed

A function with a counter that it never reads was recorded by 0.5.0 and then by 0.6.0. The first new row noted another definition. Its state and values were right.

## Cause

The digest no longer counts that counter. States are matched by the earlier digest too, but rows are not.

## Fix

A row's definition is now known again as a state's is ([the one rule](../observed-reads.md)). The recorder tells the recipe the definitions of its latest rows, and an unchanged analysis keeps that digest, whichever release has made it.

## Test

`tests/cluster/campaign/test_recognition.py`, on recordings of 0.5.0 and 0.6.0.
