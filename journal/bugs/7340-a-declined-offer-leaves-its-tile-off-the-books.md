# 7340: A declined offer leaves its tile off the books

State: fixed. Harm: promise. Found by seed 13 of the generator, once [new messages](../word-to-proceed.md) had changed its timing.

## How it showed

A store held 136 bytes of a rank, where the scheduler's books said 104.

## Cause

A step that was admitted for one job was also offered to a new one. One rank voted yes, and so cut a larger tile that the two jobs share. The offer was declined.
The ledger went on pricing the step by its earlier tiles, since the new job had never leased it.

## Fix

`Ledger._is_cut_again` counts declined offers too.

## Test

`test_a_step_costs_the_tile_that_it_shares_with_a_later_job_whose_offer_was_declined` in `tests/unit/scheduler/test_ledger.py`.
