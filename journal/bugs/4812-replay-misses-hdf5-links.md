# 4812: Replay misses hdf5 links

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An HDF5 `time` that is a soft link is not seen, and the steps' numbers replace it: a derivative of 0.0029 for 3. `visititems` also skips external links and second hard links (datasets/files.py:44).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_misses_hdf5_links.py`, as an expected failure.
