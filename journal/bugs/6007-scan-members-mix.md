# 6007: A member of a scan goes on from another's average

State: fixed. Harm: wrong. Found by a model, after 0.7.0.

## How it showed

B's first run was never analysed. Its restart took A's state, and averaged 3.47 for 100.

## Cause

A name that no earlier run had ruled nothing out, since each batch job could have its own.

## Fix

Only runs of the restart's name are candidates. See [the design](../stated-parents.md).

## Test

`test_a_name_is_a_history` in `tests/unit/campaign/test_parents.py`, and `test_members_of_a_scan_keep_to_their_own_states` in `tests/simulated/jobs/test_campaigns.py`.

## Cost

A chain that renames each batch job starts afresh, and is told what to set.
