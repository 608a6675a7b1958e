# 1774: An option is taken for a memo if a function could complete it

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1453](1453-set-up-through-another-name.md) caused it, so no release has it.

## How it showed

After `h.P = [3, 5]`, a function with `if 0 not in p: p.append(0)` gave 1 for 34, as `ok`. Five more forms lost a setting with no trial call at all.

## Cause

A sum, a table with numbers for keys, a `!=` and any global variable in the same function were each taken for the sign of a set-up.

## Fix

Those signs are gone, except a sum that every call adds to. The tester's six cases pass.

## Test

The cases `completed_list` and `gain_of_a_channel` in `tests/unit/graph/test_memos.py`.

## Cost

A memo that is filled through an argument is sent after a trial call, as it was before that fix.
