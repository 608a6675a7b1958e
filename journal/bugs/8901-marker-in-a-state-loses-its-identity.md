# 8901: `state is UNSET` is silently false

State: partly fixed. Harm: wrong. Found by the tester of memory, a model.

## How it showed

A function for `apply(state=)` and its initial state shared `UNSET = object()`. A loop gives 0, 1, 2, 3, and the cluster gave 100, 101, 102, 103.

## Cause

Each step unpacks its own copy of the state, apart from the function's copy.

## Fix

The function's copy lists what it holds that equals only itself: the analyst's plain objects and functions, and any object without contents. A state that holds one of them is refused on its line, or fails the step that puts it there, if the identity may matter. That is so if the object has no contents, is a key of a dict or set on either side, or if the function's code compares anything but constants or calls a `count` method (`executor/copies/markers.py`).

An object with contents that only a library compares, as `np.isin` or `operator.countOf` does, is not noticed. Nor is one that the function makes during a step and keeps in a variable.
A list's `index` and `remove` raise for such an object, so the step fails unless the function catches that. Counting them as comparisons was tried and taken back, since it would refuse any tracker that removes an item and shares its grid.

## Test

`test_a_state_that_shares_a_marker_with_its_function_is_refused` and its two neighbours in `tests/unit/graph/test_apply_state.py`.
`test_a_marker_that_only_a_library_compares_is_refused_or_keeps_its_identity` in `tests/unit/graph/test_apply_state.py` shows what is left, and is an expected failure.

## Cost

A program that shares a plain object with its state, only reads it, and compares two other variables is refused too. It has to give the state a copy.

## What did not work

Both of these were rejected on paper. Refusing every shared object would refuse a tracker that holds the same grid as its function, which works.
Sending such objects by reference would tie a saved state to the bytes of one copy, which a restart need not have.

## What is left to try

A state could travel by value as now, with a note of which of its objects are the function's, and be joined to those again at each step. That would cure [9602](9602-state-may-not-share-a-factory.md) too.
It has not been built. It changes what a saved state holds, and needs a rule for a function that was edited under a `version`.
