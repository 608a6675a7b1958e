# 4406: Steps of particles fail until their ranks are spread

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed

Two ranks of one worker had 30 MB of particles each, on four workers of 400 MB. About the first 14 of 40 steps were `accepted` and `failed`. The same steps fitted once the ranks had moved.

## Cause

The worker refused the tile, and only a refusal made the scheduler think of moving ranks, two windows of timings later.

## Fix

The tile waits on its rank. Progress reports carry a `Crowding`: the first such step, its worker's room, and the sizes of all the particles that are needed next.
Once every rank has put that step, the scheduler seals if an even share would fit, and places the ranks by the sizes that they have offered.
Otherwise, or if the step still lacks room after the move, `RunState.spread_before` passes it, and the tile is refused as before. The flag `has_lacked_room` and the withdrawn sizes are gone.

All 40 steps of the case are `ok`.

A step that fits under no placement stayed `accepted` and `failed`, until [5341](5341-step-without-room-is-accepted-and-failed.md) made it a skip.
While such steps follow each other, the scheduler looks at ever fewer of them, down to one in 32. So up to 31 steps after such a row can be skipped that a move would have saved.

## Test

`test_steps_that_overflow_one_worker_wait_until_their_ranks_have_moved` in `tests/simulated/jobs/test_excess.py`, which fails without the fix. The test after it bounds the futile moves.
`test_hot_ranks_that_overflow_one_worker_are_spread` used to ask for the first step to fail. It now asks for every value.

## Cost

Each such move is a new epoch, so a bunch that wanders over tight workers causes many. A step that cannot fit fails up to about a second later.

## What did not work

The first version added up the workers' sizes as they came. One that had not yet heard of a commit still counted the step before, so the total looked hopeless, and a step failed. Each report now names the step that it counts.
