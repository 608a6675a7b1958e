# 5523: After a worker's crash, two analyses of one random sample see different samples

State: fixed. Harm: wrong. Found by the tester `memory`, a model.

## How it showed

A job publishes `drawn = u.apply(f)`, where `f` uses a seeded generator, and also a slower function of `drawn`. Their worker is killed after step 5. From step 6 to the end of the run, the two have different values of the same array, all `ok`: 897, 837, 920 and 822, 948, 249.
So a fit no longer belongs to the sample or the indices that are published beside it. The entry of 4614 says that two analyses of one noisy array see the same noise, and a fault may not cost a right answer (G1).
It repeated in 2 of 2 runs. The control, without the kill, passes.

## Cause

Each analysis has its own copy of the call. Since the fix of 5462, a copy that moves is seeded from the first step that it runs. In the case one copy moved, and the other kept the seed's own numbers.
From reading, they also differ if both move at different steps, and always after a move without a seed.

## Fix

A draw from a copied generator now fails the step, and the numbers of `tailrace.noise` depend only on the seed, the step and the block. See [the rule](../noise-from-facts.md).
In 0.7.0 this held only for a function that changed none of its variables.

## Test

`test_analyses_of_one_array_see_the_same_noise_on_any_steps_and_workers` in `tests/unit/executor/test_noise_by_step.py`.

## Cost

A function that keeps noise in its variables loses that when it gets a fresh copy, and its results [say so](../fresh-copies.md).
