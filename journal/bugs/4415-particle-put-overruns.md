# 4415: Particle put overruns

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`put` takes 0.19 to 0.47 s of its own thread's CPU time against the bound of 0.2 s, for 12 million particles in a structured array (64 bytes each), a box selection and four float32 columns. The 192 MB compared and the 192 MB copied are each checked alone against the limit, and neither strides nor fresh pages count (bridge/particles/cutting.py:124-127). The machine was busy, which may raise CPU time too.

## Fix

Since [5341](5341-step-without-room-is-accepted-and-failed.md), giving up is a skip, and no longer fails an accepted step. So `put` now compares and copies in stretches, and stops once it has used 90% of `put_timeout`.
It counts its thread's CPU time and its waits for room, so a busy machine causes no skip. Higher priorities are copied first. A step that is sure to fit is copied in one stretch, as before.

## Test

`test_put_gives_a_lower_priority_up_once_its_time_has_run_out` in `tests/unit/bridge/test_particle_tiles.py`. It fails if the clock is never read between stretches.
In one run of the tester's case, the five puts took 0.13 to 0.18 s.

## Cost

Steps that used to overrun the bound are now skipped. Fresh pages come as they are written, which an earlier measurement put at 41 ms in place of 35 for 48 MiB.

## What did not work

The first version compared 65,536 rows at a time, so that a structured array stayed in the cache. It was dropped on paper: NumPy gives up the GIL in each call, and another thread may then keep it for 5 ms.
