# 1779: Two scans exchange their states while their input is edited

State: fixed. Harm: wrong. Found by the tester of the new fixes to analysts' code. It is what the fix of [1646](1646-scans-of-one-version-exchange-states.md) left, and 0.5.0 has it too.

## How it showed

Two scans with `version=1` and different functions changed lines, and their common input gained a `+ 0`. The result was 3,958 for 14,687, as `ok`.

## Cause

A scan was known by a digest of its whole call and one of its input. The edit changed both, so neither was seen to move.

## Fix

A third digest has the call without its inputs. The tester's case now starts afresh, and says why.

An edit that swaps two scans and also changes all that tells them apart is seen by the order of their uses, as [1646](1646-scans-of-one-version-exchange-states.md) describes.

## Test

`test_two_functions_do_not_exchange_their_states_while_their_input_is_edited` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

One more digest for each scan when a recipe is compiled.
