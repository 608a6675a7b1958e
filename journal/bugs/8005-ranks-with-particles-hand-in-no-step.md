# 8005: Ranks that declare particles hand a new cluster no held step

State: open. Harm: promise. Found by the tester of the promises, a model.

## How it showed

After a cluster's replacement no rank [handed in](../testers/promises-0.8.md) the steps that it had put meanwhile, although no alert read the particles. Those steps stay `pending`. Ranks that close or redistribute before they have caught up [do the same](../testers/cluster-replacement.md).

## Cause

`RunSession.catch_up_from` gives up all parked steps if the earlier session declares particles, or if its leg has ended.

## Fix

None was tried. In 0.8.0 only the manual was changed. A first step would be to keep the steps whose copies have no particles.

## Test

`test_ranks_hand_their_steps_in_although_they_declare_particles_that_nobody_reads` in `tests/simulated/recovery/test_catching_up.py` is an expected failure. The same story passes without the particles. The close and the redistribution have no expected failure.
