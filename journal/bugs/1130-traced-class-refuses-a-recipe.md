# 1130: A recipe is refused for a class that it uses only while it is traced

State: fixed. Harm: stops. Found by the tester of the follow-up fixes.

## How it showed

A class that was defined in `analyses` had a cached method. The job was refused with "Can't pickle local object". It came with the fix of bug 931.

## Cause

A class that cannot be pickled is left out of those that a state may refer to. But only two kinds of error were expected, and this one is an `AttributeError`.

## Fix

Any error of the pickling leaves the class out.

## Test

`test_a_class_that_is_used_only_while_the_recipe_is_traced_need_not_pickle` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What did not work

The first form of the test used a global variable in the body of that class, and failed with a `NameError`. That is [bug 1131](1131-global-in-a-local-class.md).
