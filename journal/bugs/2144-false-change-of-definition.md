# 2144: After the upgrade, an unedited function is recorded with another definition

State: open. Harm: promise. Found by the tester of the fixes to closures and memory. The fix of [1865](1865-trial-of-a-helper-beside-the-recipe.md) caused it.

## How it showed

A function with a counter that it never reads was recorded by 0.5.0 and then by 0.6.0. The first new row noted another definition. Its state and values were right.

## Cause

The digest no longer counts that counter. States are matched by the earlier digest too, but rows are not.

## Fix

None was tried.

## Test

`test_a_function_with_a_counter_has_the_definition_that_earlier_releases_gave_it` in `tests/unit/campaign/test_leftovers.py` is expected to fail.
