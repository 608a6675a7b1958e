# 5526: With buffer_bytes set, every burst of particles is skipped on an idle cluster

State: partly fixed. Harm: promise. Found by the tester `memory`, a model.

## How it showed

A rank with `buffer_bytes` of 64 MiB puts a field of 8 MiB every 0.15 s. Every 20th step also has 24 MiB of particles, and the others have 1,000 rows. The cluster keeps up, and such a step needs half of the budget.
All 4 of 4 bursts are `skipped`: "holds 50,331,648 other bytes". Those are the empty buffers of promised steps. So the analysis never sees the very steps that it is for, with no overload (B4).
It repeated in 2 of 2 runs. The control, without `buffer_bytes`, passes, and so does b4ebbfcf (U1). simulations.md says that those buffers count, but the entry of 4416 says that only the first such steps are skipped.
With `Particles(every=20)` only step 0 is skipped.

## Cause

Since the fix of 4416, `held_bytes` counts promised steps. `ParticleMemory.expect` remembers a refused size for only `RECENT_STEPS`, 16, so the rank has promised its room away again before the next burst.

## Fix

A rank that has refused a step leaves room for one of that size, for as long as any job reads its particles.

## What is left

The first burst is still skipped, and so is any that is too large for that room. Taking promised steps' buffers away was rejected on paper: the rank must keep those promises,
and would pass `buffer_bytes` if the burst stayed meanwhile. The simulation's memory comes before no skips.

## Test

`test_a_rank_that_has_refused_a_burst_leaves_room_for_the_next_however_late_it_comes` in `tests/unit/bridge/test_particle_tiles.py`. It fails without the fix.
`tests/known/cases/burst_of_particles_is_skipped.py` shows what is left, as an expected failure.

## Cost

After a burst the rank holds and promises fewer steps.
