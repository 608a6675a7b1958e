# 321: Keys overwrite each other in tables and recordings

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

Of `{1: 11, "1": 22}`, or of `"flux.ion"` beside a nested `ion`, one number was silently gone.

## Cause

A column's name is its keys as text, joined by dots, and the later field won.

## Fix

Fields that would share a name are called as Python would reach them, such as `value[1]` and `value['1']`. In a recording, a field never takes a variable that its row has already used.

## Test

`test_a_table_keeps_keys_apart_that_are_the_same_as_text` and `test_an_odd_value_is_read_back_as_it_was_and_costs_no_other` in `tests/unit/campaign/test_recording.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
