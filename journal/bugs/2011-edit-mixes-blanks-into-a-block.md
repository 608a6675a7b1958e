# 2011: After an edit, `map_blocks` mixes in a padded state's blanks

State: fixed. Harm: wrong. Found by the second developer of saved states, with the random analyses of [1861](1861-older-state-with-a-halo.md). That bug's fix caused it, once the trial of [2001](2001-blanks-mixed-into-a-block.md) was undone.

## How it showed

`total(u)[:, 1, 0]` went from 6 ranks to 2. An edit then put `map_blocks(lambda b: b - b.mean())` before the slice. The state went on, and its zeros went into an `ok` value. Before 1861 it started afresh.
It was shown with the helper's and the scheduler's code in one process, and not on a cluster.

## Cause

The trial compile takes an analysis to need the same elements on any chunks, which such a function does not.

## Fix

No trial speaks for an edited analysis whose state reaches an analyst's function of blocks, so the digests decide. A function of `map_overlap` is trusted, since its depth says what it needs.
Nor is a lag padded for an analyst's function after an edit. What the digests allow is still part of 2001.

## Test

`test_no_edit_mixes_a_padded_states_blanks_into_a_block` and the test after it in `tests/unit/campaign/test_partial_states.py`.

## Cost

Such an edit starts the state afresh or leaves out steps, with a reason, even if the function mixes nothing.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
