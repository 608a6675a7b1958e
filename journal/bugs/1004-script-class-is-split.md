# 1004: Two functions get different copies of one class

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

One function returned the script's dataclass or `Enum` member, and the next tested it with `isinstance` or `is`. That was false, as `ok`. It came with the fix of [bug 214](214-apply-binds-variables-late.md).

## Cause

If any of a function's classes had changed since the call, that function got new copies of them all, of its own. And pickling an instance counted as a change, since `copyreg` leaves `__slotnames__` in the class.

## Fix

Each class is judged by itself, without that note. All functions that saw the same version of it share one copy.

## Test

`test_two_functions_that_saw_one_version_of_a_class_share_it` in `tests/unit/graph/test_freezing.py`.

## Cost

A class that is changed between the two calls is still two classes, since each call keeps it as it was.

## What did not work

Nothing was tried in vain.
