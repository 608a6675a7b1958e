# 1029: A helper in a plain subfolder is refused if it holds a lock

State: fixed. Harm: stops. Found by the tester of the campaigns' fixes.

## How it showed

A module that the workers could import was now pickled whole, and its lock could not be. It came with the fix of bug 341.

## Cause

Every neighbour that had run went by value.

## Fix

Only those go by value that did so in 0.5.0. The others go by name, with their texts.

## Test

`test_a_neighbour_in_a_subfolder_is_sent_and_an_edit_of_it_is_no_rerun` in `tests/cluster/campaign/test_own_code.py`, whose helper now has a lock.

## Cost

None.

## What did not work

That was not enough. With the lock in use, every save then failed: the fix of bug 931 had put the lock's own type among the recipe's classes. Only the analyst's classes are listed now.
