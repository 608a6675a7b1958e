# 134: After a long absence, the scheduler hears from every rank

State: fixed. Harm: promise. Found by the record tester.

## How it showed

When a scheduler came back after 9 s or more, its messages grew with the ranks.

## Cause

A worker without a scheduler told all of its ranks that it might have been replaced, and all of them asked.

## Fix

It tells only its first rank that is awake. If that one finds other holders, its `Detach` names a later epoch, and the worker then tells all.

## Test

`test_a_scheduler_that_was_away_for_long_hears_from_one_rank_for_each_worker` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. Another test there has all ranks leave two workers that were replaced. The case counted 33 messages for 8 ranks, and 30 for 128.

## Cost

Ranks whose holders have both been replaced, but still answer, move in two waves that are 7.5 s apart.
