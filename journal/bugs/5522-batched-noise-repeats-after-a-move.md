# 5522: Noise that is drawn for several steps at a time repeats after a move

State: fixed. Harm: wrong. Found by the tester `memory`, a model.

## How it showed

An `apply` refills a list with four random numbers whenever it is empty, and uses one on each step. After a redistribution, 4 of the next 6 steps are `ok` with numbers that earlier steps had.
That holds with a seed and without one. language.md promises an independent stream, or fresh noise. The control, without the redistribution, passes.
In a run of 400 steps with a paused worker and two redistributions, 178 had repeated noise. After the first move it began again at every new epoch, which a lower job of particles caused each time that it was submitted.

## Cause

The second call draws nothing, so `Watcher.call` takes the batch for a table, and puts the generator back on its own stream. It does so for every later batch too, although a table is filled only once. Each second call also uses up a number.
Such a copy never sets `Watcher.partition`, so `Keeper` drops it at the next epoch.

## Fix

If the second call draws nothing but gives another answer, and a new copy gives the first answer, the function has stored noise. A new copy takes over, whose generator is seeded before each call. It is kept across epochs. See [the rule](../noise-by-step.md).

## Test

`test_noise_that_is_drawn_for_several_steps_is_not_repeated_after_a_move` and `test_seeded_noise_that_two_calls_store_fails_on_every_step` in `tests/unit/executor/copies/test_generators.py`, and the tester's case.

## Cost

Such a function is called four times on its first step after a move. One that gives the same draw for several steps cannot be told from one that fills a table, and repeats its first two draws.
