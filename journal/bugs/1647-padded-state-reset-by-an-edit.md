# 1647: An edit resets a sliced state that has once been on other ranks

State: partly fixed. Harm: lost. Found by the third tester of the operator's tools. It is what the fix of [332](332-sliced-state-reset-by-a-threshold.md) left.

## How it showed

`scan(add, ..., u)[:, 1]` went through a restart on other ranks. A later edit to an `apply` after the slice, or to the input under a `version`, reset it: 6095 for 8585.

## Cause

Such a state has blanks, and serves only an analysis with the same reach. That was the digest of all the calls up to the last one that was not on a short list.

## Fix

The reach now names just which elements of which state are needed (`Definition.places`). It passes through slices, and leaves out the input of a scan with a `version`.
`apply` and `alert` need all of their input, so nothing after them changes it. `map_blocks`, `window` and NumPy's reductions join the list. Both of the tester's cases pass.

Any other edit is settled by the trial of [1861](1861-older-state-with-a-halo.md). It goes on if it needs only elements that were carried under every decomposition so far, unless the state reaches an analyst's function of blocks ([2011](2011-edit-mixes-blanks-into-a-block.md)).

**What remains:** a state that 0.5.0 has padded, or one of 0.4.0 that has been on other ranks since. Those releases did not save which elements are blanks, so only the digests can speak for such a state.
An edit in Dask code after it, in a call before its slice, or in the function of a scan with a `version` starts it afresh, and says why.

## Test

`test_a_partial_state_that_was_cut_anew_outlasts_an_edit_that_needs_the_same_elements` in `tests/unit/campaign/test_identity.py`, with edits that go on and edits that must not.
`test_a_state_that_was_cut_anew_outlasts_an_edit_that_needs_no_more_of_it` is in `tests/unit/campaign/test_partial_states.py`. There `test_a_state_that_0_5_0_has_padded_outlasts_an_edit_to_a_map_after_its_slice` is expected to fail.

## Cost

See 1861.

## What did not work

Comparing the regions that the compiled job asks of the state was rejected on paper. Dask code asks for whole chunks, blanks and all.
The first fix also let `places` pass through elementwise calls and any versioned function, which caused [1657](1657-edit-reads-a-partial-states-blanks.md).
An older state's blanks cannot be told by their values, since the scan has gone on adding to them.
