# 1131: A global variable that only the body of a local class uses is not sent

State: fixed. Harm: stops. Found by the author of the test of bug 1130.

## How it showed

A recipe defined a class inside `analyses`, whose body used the module `functools`. No function of the recipe did. The compilation failed with a `NameError`.

## Cause

cloudpickle sends the global variables that a function loads as such. The body of a class looks its names up in another way, which it does not follow.

## Fix

`executor/namespaces.py` adds the names that such a body reads before it has assigned them.

## Test

`test_the_body_of_a_local_class_finds_the_recipes_imports` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What did not work

Adding every name that the body reads was rejected on paper. A global variable that is called like one of the class' own attributes would have entered the digest, and reset a saved state.
