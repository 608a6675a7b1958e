# 4212: Two lags exchange their pasts

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

Under `version=1`, one edit respelt two functions and turned `a - b` into `-b + a`. The sum was `ok` 255488 for 111776.

## Cause

Lags of one shape and type are known by a digest of their definitions, or else by an outline of how they are computed. If neither told, they went by their order. A move was looked for only among the lags whose digests had stayed, so no evidence of a move counted as no move.

## Fix

Two edited lags with one outline are unknown. The scan's lags then fill up again, and every later value [names those steps](4210-gap-is-named-only-once.md).

## Test

`test_two_lags_that_are_both_edited_never_exchange_their_pasts` in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

An edit of both lags that keeps their order was right before, and now leaves out a warm-up. Nothing tells the two edits apart. Editing one lag in each run loses no step.
