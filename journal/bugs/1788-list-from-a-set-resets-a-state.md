# 1788: A helper's list that is made from a set resets a state by chance

State: open. Harm: lost. Found by the third tester of analysts' code. 0.5.0 has it too.

## How it showed

A helper in a plain subfolder had `FIELDS = list(set(WEIGHTS))`, with two names. In the next batch job of the unedited recipe, the analysis started afresh "since its definition has changed".
Of twelve such analyses, 1, 2 and 4 did so in three trials, and 5 in one trial of 0.5.0. None did with `sorted`, or with one `PYTHONHASHSEED` for both jobs.

## Cause

Executors have one hash seed ([1649](1649-dict-state-goes-by-position.md)), but `tailrace submit` draws its own, as do the two fresh imports that it compares its modules with.
If those two agree on an order, and its own differs, the list is sent as a setting ([813](813-changed-module-setting-is-ignored.md)). It then enters the definition.

## Fix

None was tried.

## Test

`test_a_list_that_was_made_from_a_set_is_no_setting` in `tests/unit/graph/test_order_of_sets.py` is expected to fail.
