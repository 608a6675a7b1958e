# 4416: Rank with particles passes buffer bytes

State: open. Harm: promise. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A rank with `buffer_bytes=200e6` holds 348 to 377 MB of copies in mid-run, for several steps, when its particles grow by 7% a step beside a slow analysis. That is the simulation's memory. Each buffer may be as large as the whole budget, and those that `put` allocates in a hurry are not counted when the next spare one is made (bridge/particles/memory.py:28,35,43). Bug 507 admits this only as a job starts. New since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/stress/rank_with_particles_passes_buffer_bytes.py`, as an expected failure.
