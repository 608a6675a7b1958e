# 1647: An edit resets a sliced state that has once been on other ranks

State: fixed. Harm: lost. Found by the third tester of the operator's tools. It is what the fix of [332](332-sliced-state-reset-by-a-threshold.md) left.

## How it showed

`scan(add, ..., u)[:, 1]` went through a restart on other ranks. A later edit to an `apply` after the slice, or to the input under a `version`, reset it: 6095 for 8585.

## Cause

Such a state has blanks, and serves only an analysis with the same reach. That was the digest of all the calls up to the last one that was not on a short list.

## Fix

A state is [no longer padded](../partial-states.md), so it serves any edit that needs only elements that it has.

For a state that 0.4.0 or 0.5.0 has padded, the true elements are those that every earlier state of its line carried, and the directory shows that.
If the states of some run in between have been thinned out, nothing can tell the zeros from data. Such a state serves only the unchanged analysis.

## Test

`test_a_partial_state_on_other_ranks_outlasts_an_edit_that_needs_the_same_elements` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.
`test_an_edit_gets_the_true_elements_of_a_padded_state_and_no_others` in `tests/cluster/campaign/test_saved_states.py` uses states that each release wrote and padded.

## Cost

See 1641.

## What did not work

Version 0.6.0 kept a digest of what an analysis needed of its state, and tried other edits on a second compilation. Neither could speak for an older state.
Comparing the regions that the compiled job asks of the state was rejected on paper. Dask code asks for whole chunks, blanks and all.
The first fix also let `places` pass through elementwise calls and any versioned function, which caused [1657](1657-edit-reads-a-partial-states-blanks.md).
An older state's blanks cannot be told by their values, since the scan has gone on adding to them.
