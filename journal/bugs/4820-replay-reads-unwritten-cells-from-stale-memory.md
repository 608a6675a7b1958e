# 4820: Replay reads unwritten cells from stale memory

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`replay` of WarpX's BP5 files with a refined level publishes stale heap memory as `ok`: `E_lvl1/y` had 6.8e8 and 4.7e-310 in cells that were never written, and in the case a level that holds only 1 has the peak 1e12 of another array. The engine refuses that array, and WarpX's HDF5 files give 0. `load_chunk()` leaves unwritten cells unset, and `available_chunks` is not asked (datasets/openpmd.py:38). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/replay_reads_unwritten_cells_from_stale_memory.py`, as an expected failure.
