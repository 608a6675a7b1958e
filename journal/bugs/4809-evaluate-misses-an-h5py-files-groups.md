# 4809: Evaluate misses an h5py files groups

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`evaluate` on an h5py file does not look into groups. It misses `grid/time`, which `replay` finds, and gives a derivative of 0.0029 for 3 (datasets/arrays.py:114).

## Fix

None has landed.

## Test

`tests/known/cases/outside/evaluate_misses_an_h5py_files_groups.py`, as an expected failure.
