# 1123: A class that the script never edits is still split in two

State: open. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

One function returned an instance, and the next one's `==` or `isinstance` was false, as `ok`. Between the two calls, the script had only set a variable that a method reads, defined a helper that a method uses, made an instance of a class that counts them, or added a subclass to a registry. It came with the fix of bug 214.

## Cause

Each call keeps a class as it was, with its methods' variables. Two versions of a class become unrelated classes.

## Fix

None. Finish the class and its variables before the first call, or keep the class in a module.

## Test

`test_a_class_stays_one_when_a_variable_of_its_method_changes_between_two_calls` in `tests/unit/graph/test_freezing.py`, as an expected failure.

## Cost

None.

## What did not work

Three ideas were dropped unbuilt. One class for all calls would bring back bug 214 for methods. Making one version a subclass of the other does not help the `==` of a dataclass, which wants the very same class. And refusing two versions in one analysis would refuse a loop over thresholds, which is right today.
