# 332: A threshold resets a sliced state once the ranks have changed

State: fixed. Harm: lost. Found by the operator's tester.

## How it showed

An alert on a slice of a time average went through a restart on other ranks. A new threshold then reset the average.

## Cause

Such a state has blanks, and served only an analysis with the very same definition, since any other might read them.

## Fix

A definition now has a reach: what is left of it without the last calls that need all of their input, such as arithmetic, reductions and `alert`. An equal reach needs the same elements.

## Test

`test_a_threshold_after_a_slice_keeps_a_partial_state_that_was_cut_anew` in `tests/unit/campaign/test_identity.py`.

## Cost

A change in a `map` or `apply` after the slice still resets such a state, since those may pick elements.

## What did not work

Comparing the last slices is not sound: `np.take` or a `map` after them can need less than the slice, and later more. Carrying the whole state would widen the contract.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
