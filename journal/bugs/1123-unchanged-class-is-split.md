# 1123: A class that the script never edits is still split in two

State: fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

One function returned an instance, and the next one's `==` or `isinstance` was false, as `ok`. Between the two calls, the script had only set a variable that a method reads, defined a helper that a method uses, made an instance of a class that counts them, or added a subclass to a registry. It came with the fix of bug 214.

## Cause

Each call keeps a class as it was, with its methods' variables. Two versions of a class become unrelated classes.

## Fix

The versions stay apart, and the objects move. A call knows which earlier calls have made the objects that it is given, and which versions of their classes those saw (`Scope` in `graph/rules/freezing.py`).
If it sees another version, the executor gives it a copy of its arguments whose objects belong to that one. So a method sees the variables of the call that runs it, as in plain Python.

## Test

`test_a_class_stays_one_when_it_changes_between_two_calls` and `test_a_loop_over_thresholds_gives_each_object_its_own` in `tests/unit/graph/test_freezing.py`.

## Cost

Where a class has changed between two calls, the second one's arguments are pickled once more, without their arrays. One that cannot be pickled keeps its old classes.

## What did not work

Four ideas were dropped unbuilt. One class for all calls would bring back bug 214 for methods. Making one version a subclass of the other does not help the `==` of a dataclass, which wants the very same class. Refusing two versions in one analysis would refuse a loop over thresholds.
And one class whose members each call sets anew gives a call that never names the class the members of whichever call ran last.
