# 6006: A restart that redistributes early follows the mistaken run

State: fixed. Harm: wrong. Found by a model, after 0.7.0.

## How it showed

A corrected restart skipped its first step and redistributed. Its sum was 506 for 11.

## Cause

The first leg ended without a time, so the steps alone chose between two runs.

## Fix

Nothing chooses between two candidates, so this restart starts afresh unless it has `follows`. The first time may veto a sole candidate in whichever leg it comes. See [the design](../stated-parents.md).

## Test

`test_the_first_time_has_its_say_in_whichever_leg_it_comes` and `test_no_time_chooses_between_two_candidates` in `tests/unit/campaign/test_parents.py`.

## Cost

The same story without the redistribution now needs `follows` or `forget` too.
