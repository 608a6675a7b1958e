# 9602: A state is refused for the factory of its `defaultdict`

State: open. Harm: stops. Found by the tester of the fixes to the answers and the engine, a model.

## How it showed

A tracker had the state `defaultdict(new_track)`. Its function called `new_track()` too, and compared two cells' numbers with `==`. 0.8.0 gave the loop's values, and now `apply` is refused on its line.
So is a state that holds the same grid as its function, once that checks `x.shape == SHAPE`.

## Cause

The fix of [8901](8901-marker-in-a-state-loses-its-identity.md) cannot tell what a comparison of two variables compares. So one such comparison makes a marker of each function and plain object that the state shares.

## Fix

None for the refusal, which is the price of 8901's wrong answer. Its message advised `copy.copy()`, which returns a function unchanged. For a function it now advises a lambda that calls it, and that works.

## Test

`test_a_state_may_share_a_factory_that_nothing_compares` in `tests/unit/graph/test_apply_state.py` is an expected failure. `test_the_refusal_of_a_shared_function_names_a_way_out_that_works` follows it.

## What did not work

Letting every factory pass was rejected on paper. The same function may be a marker elsewhere in the state, which would be a wrong answer again.
