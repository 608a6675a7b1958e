# 4614: Workers draw the same noise

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A helper's unseeded `rng = default_rng()` gives two ranks' blocks the very same noise on 6 of 6 steps, as `ok`. The generator is copied to each worker with its module (executor/copies/ownership.py:46). 0.6.0 gives independent noise.

## Fix

None has landed.

## Test

`tests/known/cases/leads/workers_draw_the_same_noise.py`, as an expected failure.
