# 931: A resumed state's objects belong to a second copy of their class

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

A state held a member of the recipe's own `Enum`. After a restart `mode == Mode.H` was false for ever, and a count was 5 for 15, as `ok`.

## Cause

A class of a script is pickled by value, under an id that is drawn in each process. So the saved state brought a class of its own.

## Fix

A job's document has the classes that its definitions reach. The helper that resumes a state pickles its objects once more, and gives each the present class of the same name.

## Test

`test_the_objects_of_a_resumed_state_keep_their_types_and_get_the_recipes_classes` in `tests/cluster/campaign/test_own_code.py`.

## Cost

An object state is copied once more as it resumes. Two classes of one name in a recipe are left as they were.

## What did not work

Fixed ids for such classes need cloudpickle's private tables, would not serve the states that are already saved, and would let an old state overwrite the new methods.
