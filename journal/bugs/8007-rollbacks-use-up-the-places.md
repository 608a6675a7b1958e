# 8007: Rollbacks use up the places in memory

State: fixed. Harm: lost. Found by the reader of the journal, a model.

## How it showed

A chain without a directory went back by one checkpoint at each restart. The fifth such restart found no state.

## Cause

The checkpoints of a run that was rolled back were owed their places for good.

## Fix

They are owed them until a later run of the same name and tree has come as far, as on disk. See [places-for-states.md](../places-for-states.md#the-disks-rule).

## Test

`test_a_run_that_was_rolled_back_frees_its_place_once_a_later_one_has_come_as_far` in `tests/unit/campaign/test_side_states.py`.

## Cost

Unnamed members that fork from one spin-up look like rollbacks, so their states stay only while a place is free.
