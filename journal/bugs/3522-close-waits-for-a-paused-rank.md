# 3522: After a failover, `close` waits for a paused rank

State: partly fixed. Harm: promise. Found by `tests.promises.endings`. It came in after 0.6.0.

## How it showed

One process of ranks was paused, a worker was killed or cut off, and the other ranks closed. Their `close` took its whole 30 s, and named a step as undelivered. That step was later `skipped`, and no accepted step was lost.
With only this ending and these faults, it happened in 2 of 15 runs, and in none of 17 on 0.6.0.

## Cause

This is read from the code. A rank that leaves declines the open offers, but `StepTable._is_declined` first waits until every rank is present, and a paused rank never comes to a new epoch.
Only an offer of an earlier scheduler needs that wait, and 0.6.0 applied it only to those.

## Fix

Only the offers that the scheduler took over wait for an absent rank.

## What is left

If the scheduler is replaced while the rank is paused, `close` still waits its 30 s. A stand-in now replaces even a scheduler that pauses for a few seconds.
So `tests.promises.endings` can still fail, as it did in one run of its seed 750012.

## Test

`test_only_inherited_offers_wait_for_an_absent_rank_once_another_leaves`. On real processes, none of 44 runs failed with
`python -m tests.promises.endings DIRECTORY --endings close-beside-a-paused-rank --faults kill cut-with-ranks`, with the two faults repeated 15 times.

For what is left, `test_close_does_not_wait_for_a_paused_rank_under_a_new_scheduler_either` in `tests/simulated/recovery/test_stories.py` is an expected failure. It passes if the scheduler stays.
