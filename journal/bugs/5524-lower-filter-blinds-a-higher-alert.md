# 5524: A lower job's selection of particles makes a higher alert skip every step

State: fixed. Harm: stops. Found by the tester `memory`, a model.

## How it showed

A rank has 7 million structs of 128 bytes, and the default `put_timeout`. An alert of priority 1 reads one column of the one in a thousand that are fast, and gets every step, with a `put` of 48 ms. A job of priority 0 then selects a box. Together they compare 196 MB of the 200 MB allowed.
From then on the alert skips 10 of 10 steps: "rank 0 could not pick and copy its particles within its put_timeout". That breaks G6, O7 and "Higher priorities come first" in simulations.md.
It repeated in 3 of 3 runs, and depends on the speed of memory. The control, without the lower job, passes. In b4ebbfcf the alert gets every step, and `put` overruns.

## Cause

`ParticleCut._within` runs the filters of all priorities before anything is copied. It keeps time for the higher ones by the bytes that pass, at 1 GB/s, which is here 28 microseconds. But their copy passes over the whole array.
So the lower filter runs until the time is up, and `write` then raises `_OutOfTime` at the alert's second stretch.

## Fix

A lower priority's filters now leave time for all the memory that the higher ones' copy passes over, at 4 GB/s.

## Test

`test_a_lower_filter_leaves_a_higher_priority_the_time_to_pass_over_its_wide_structs` in `tests/unit/bridge/test_particle_tiles.py`. It fails without the fix.

## Cost

Beside a higher job on wide structs, a lower job with long filters skips steps that a quick machine would have had time for.
