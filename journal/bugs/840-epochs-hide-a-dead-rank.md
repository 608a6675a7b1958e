# 840: Epochs in quick succession hide a dead rank

State: fixed. Harm: stops. Found by a simulated test, after another change had shifted its delays.

## How it showed

A spurious eviction came just before a dead rank's 5 s were over, and the run ended 8 s later than it should have.

## Cause

Each epoch began the count again. With an epoch every few seconds it would never finish.

## Fix

The count goes on while the rank keeps its primary, and only pauses until the standby has reported.

## Test

`test_the_death_of_ranks_is_noticed_although_one_epoch_follows_another` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix.

## Cost

None measured.
