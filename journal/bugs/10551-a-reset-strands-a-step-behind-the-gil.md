# 10551: A reset strands a step while the solver holds the GIL

State: fixed. Harm: promise. Found by the second tester of the limits, a model. It came with [calling a step back](../calling-back.md), and no release had it.

## How it showed

Four ranks held the GIL between steps of 2 s, and the links fell to 60 Mbit/s, which still carried the load. The next step came 4.5 s late, where it had been 1.3 s.

## Cause

The worker reset their bulk links. Only Python can dial again, and it runs only inside `put`, so the step waited for two more puts.

## Fix

A rank's heartbeats say whether its solver holds the GIL, and such a rank sends one ahead of each tile. The worker resets no link of such a rank. That step then came after 1.2 s, in two of two runs.
Sparing ranks that have lately been silent was rejected on paper, since the flood itself makes all ranks silent.

## Test

`test_a_rank_that_could_dial_again_only_in_a_later_put_keeps_its_link` in `tests/unit/worker/test_floods.py`, and `test_a_worker_knows_by_a_ranks_first_tile_whether_its_solver_holds_the_gil` in `tests/unit/worker/test_store_shell.py`.

## Cost

Such ranks still flood a link that suddenly slows down with one whole step, as in 0.8.0. That is part of [8701](8701-slow-link-evicts-living-workers.md).
