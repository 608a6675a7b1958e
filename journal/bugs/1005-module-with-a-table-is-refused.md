# 1005: A module that fills a table is refused for a changed setting

State: fixed. Harm: stops. Found by the tester of the language's fixes.

## How it showed

A job was refused if its function's module had a table of functions, a seeded memo, or a set that it extends. It came with the fix of bug 813.

## Cause

Any container with a literal value counted as a setting, and values were compared by their text, which has addresses and a set's order in it.

## Fix

A variable that the module's own code changes is no setting. Literals are compared by value, and a text with an address in it is not compared.

## Test

`test_what_a_module_makes_itself_is_not_sent` in `tests/unit/graph/test_settings.py`.

## Cost

An analyst's change to such a table goes unnoticed, as in 0.5.0.

## What did not work

Nothing was tried in vain.
