# 5521: After a move, a function with noise that works in place is applied twice

State: fixed. Harm: wrong. Found by the tester `memory`, a model.

## How it showed

`(u ** 2).apply(detector)` has `signal *= 10; signal += rng.normal(0, 0.001, ...)`, with a seeded generator. The first step after a redistribution is `ok` with 100 in place of 10: `[10, 10, 10, 100, 10, 10]`.
No fault is needed. That breaks L6, and "`f` runs once for each step". It repeated in 2 of 2 runs. The control, without the redistribution, passes, and so does b4ebbfcf.

## Cause

`Watcher.call` calls the function a second time with the same arguments. Only the simulation's data is read-only, so a computed argument still has the first call's changes.
From reading, the same holds after a fault, for the first step of each later run without a seed, and for every step of a copy that sets its own seed.

## Fix

The fix of 4614 had caused this. A call that may be followed by a second gets copies of its writable arrays.

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step.
`test_a_function_may_add_noise_in_place` in `tests/unit/executor/test_noise_by_step.py`.

Up to 0.7.0: `test_a_function_that_adds_noise_in_place_is_applied_once` in `tests/unit/executor/copies/test_generators.py`.

## Cost

A function that holds a generator and never draws from it has its computed arguments copied on every step. Arrays inside an object of the analyst's own class are not copied.
