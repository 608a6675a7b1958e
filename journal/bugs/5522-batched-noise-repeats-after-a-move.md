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

A draw from a copied generator now fails the step, and so does every later call of that copy. `tailrace.noise` seeds each refill from its step, so no batch comes twice. See [the rule](../noise-from-facts.md).
In 0.7.0 the first two batches after a move repeated.

## Test

`test_numbers_that_were_drawn_on_an_earlier_step_serve_no_later_one` in `tests/unit/executor/copies/test_generators.py`, and `tests/cluster/own_code/test_noise.py`.

## What did not work

A full repair landed, caused 5732 and 5733, and was taken back. See [the rule](../noise-by-step.md).
