# 5733: A solver with a seeded first guess and a warm start fails every step of its second call (from the fix of 5522; works in f548b603 and b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `functions`, a model.

## How it showed

A power iteration draws its first vector once from `default_rng(1)`, and begins each step with the last step's. It is applied to two halves of an array. One analysis fails on every step with "this function draws from a random generator that was copied" (L8, U1), though it takes no noise.
It showed in 3 of 3 runs. The control has no warm start, and passes. It is a regression: f548b603 and b4ebbfcf give 4 and 8.

## Cause

By reading: it is the misjudgement of 5732. The second call has converged a little further, so its answer differs. The call has no right, so `_without_store` refuses it for good.

## Fix

The part of the fix of 5522 that had caused this is [taken back](../noise-by-step.md#what-did-not-work). Its fixer had foreseen this kind of function, and wrongly took it for rare.

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step. Fixed numbers are drawn before the call.
`test_a_draw_fails_the_step` and `test_a_generator_that_is_only_held_or_is_made_inside_does_no_harm` in `tests/unit/executor/copies/test_generators.py`.

Up to 0.7.0: `test_a_function_that_remembers_has_the_seeds_table_in_every_copy` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

5522 is only partly fixed.
