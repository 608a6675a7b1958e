# 1789: A flag goes along with the memos, without its set-up

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1786](1786-flag-arrives-without-its-table.md) caused it, so no release has it.

## How it showed

A function set a variable of the environment once, under `global READY`. After a trial call and `h.OPTIONS["gain"] = 3`, the cluster gave 420 for 840, as `ok`, since the function also stored `out["gain"]`.

## Cause

The setting had a name that the function stores under, so all memos were sent, and `READY` with them.

## Fix

A constant that a function stores by name stays behind even then. A set-up that runs again does no harm. The tester's three cases pass.

## Test

`test_a_flag_stays_behind_though_a_setting_has_the_name_of_a_result` in `tests/unit/graph/test_ties.py`.

## Cost

A computed flag, such as a size, is still sent in that situation. That is part of [1453](1453-set-up-through-another-name.md).
