# 1131: A global variable that only the body of a local class uses is not sent

State: open. Harm: stops. Found by the author of the test of bug 1130.

## How it showed

A recipe defined a class inside `analyses`, whose body used the module `functools`. No function of the recipe did. The compilation failed with a `NameError`.

## Cause

cloudpickle sends the global variables that a function loads as such. The body of a class looks its names up in another way, which it does not follow.

## Fix

None. Define the class at the top of the file, or import inside the function.

## Test

`test_the_body_of_a_local_class_finds_the_recipes_imports` in `tests/unit/campaign/test_identity.py`, as an expected failure.

## Cost

None.

## What did not work

No fix was tried.
