# 5462: After any worker dies or joins, an analysis with a seeded generator fails every further step

State: fixed. Harm: lost. Found by the tester `recipes`, a model.

## How it showed

A scan sums `u.apply(lambda u: rng.choice(u, 100).mean())` with `rng = default_rng(42)`, on three workers. After one is killed, the accepted steps 3 to 7 all fail with "this function draws from a random generator", and the state leaves them out. The brief promises that each is used once despite a worker's crash. It showed whichever of the three was killed, when a fourth joined, and in a recipe after `redistribute` (5 of 5). The control passes, and b4ebbfcf gives 28, as is right.

The manual and the entry of 4614 admit this cost, but 4614 is called fixed, and no known issue names it.

## Cause

By reading: `Watcher` voids every claim after earlier steps (`executor/copies/noise/generators.py`), and a seeded generator may not be seeded anew. A stream that is derived from the seed and the first step after the move would repeat nothing, and keep the analysis alive.

## Fix

A call that stays on its executor keeps its numbers ([5421](5421-particle-job-ends-a-higher-jobs-generator.md)). One that moves keeps its right, and its generator is seeded anew from its state and the number of the step.
As without a seed, a first call comes before that, so a table that the function fills is the same as before the move.

Since 5523, such a copy is [seeded before each call](../noise-by-step.md), and not once.

## Test

Noise now comes from `tailrace.noise`, and a draw from a copied generator fails its step.
`test_a_move_changes_no_draw` in `tests/cluster/own_code/test_noise.py`.

Up to 0.7.0: `test_noise_is_not_repeated_after_a_move` in `tests/cluster/own_code/test_noise.py`, which had demanded the failure, and `test_a_seeds_numbers_go_on_in_a_new_epoch_or_else_a_new_stream_does` in `tests/unit/executor/copies/test_generators.py`.

## Cost

After a move the noise is as good, but its numbers are not those that the seed gives in Python.

## What did not work

The fixer of 4614 had chosen the failure, to give Python's very numbers or nothing. A failure that begins hours into a run loses far more than other noise does.
