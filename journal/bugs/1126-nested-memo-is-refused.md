# 1126: A module with a nested memo is refused for a changed setting

State: fixed. Harm: stops. Found by the tester of the follow-up fixes.

## How it showed

A module had `_TAPERS = {"hanning": {}}`, and filled it by `_TAPERS["hanning"][n] = ...`. If the analyst had tried its function once, the job was refused. It came with the fix of bug 813.

## Cause

The fix of [bug 1005](1005-module-with-a-table-is-refused.md) saw only a subscript or a method directly on a name.

## Fix

A change counts for the variable that the whole expression reaches into, at any depth.

## Test

The three nested forms of `test_what_a_module_makes_itself_is_not_sent` in `tests/unit/graph/test_settings.py`.

## Cost

An analyst's change to such a table goes unnoticed, as in 0.5.0. A memo that is filled through a second name for one of its parts is still refused, with a message that says what to do.

## What did not work

Nothing was tried in vain.
