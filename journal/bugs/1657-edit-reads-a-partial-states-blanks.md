# 1657: An edit goes on from elements that a partial state never had

State: fixed. Harm: wrong. Found by the third tester of the operator's tools. It came with the fixes of [1647](1647-padded-state-reset-by-an-edit.md) and [1651](1651-halo-of-a-partial-state.md).

## How it showed

Each of these edits, between two batch jobs on the same two ranks, gave wrong values as `ok`, with no word of a fresh start. Before those fixes each started afresh and said why. On one rank, where the state is whole, each is right.

- `(p + w)[:, 1]` became `(w + p)[:, 1]`. `p` is a time average, and `w` has the same named axes in another order, with the same shape.
- A scan with a `version`, sliced by `[:, 4]`, came to return `da.roll(total, -3, 0)` in place of `total`. It gave 0 for 4.63.
- `p[:, 4] + q[:, 8]` became `q[:, 4] + p[:, 8]`, where both are time averages with `version=1`.

## Cause

`Definition.places` is the same before and after each edit. It does not see that axes pair by name, takes a versioned scan of an unchanged shape for elementwise, and does not tell two scans of one version apart.
So `reach` is equal, the state is taken up, and `Rechunk` fills the chunks that it lacks with zeros.

## Fix

Only a slice passes `places` on. A scan with a `version` counts by its function and its other arguments, without the inputs that have no state, and scans that are alike in that are numbered.
All of the tester's edits now start afresh, and say why. After an edit, a chunk that shares nothing with the old state stops it again too.

## Test

`tests/unit/campaign/test_partial_states_after_an_edit.py`, and two more cases of `test_a_partial_state_that_was_cut_anew_outlasts_an_edit_that_needs_the_same_elements` in `tests/unit/campaign/test_identity.py`.

## Cost

An edit between a partial state and its slice starts it afresh unless the same chunks are carried, as before 1647.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
