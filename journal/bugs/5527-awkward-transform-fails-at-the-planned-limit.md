# 5527: The transform of a long line of awkward length fails every step at the planned limit

State: open. Harm: lost. Found by the tester `memory`, a model.

## How it showed

`abs(np.fft.rfft(u)).max(axis=(1, 2))` ran on two lines of 4,000,037 float32 and two workers, at the planned 1,590 MB. Every accepted step failed with a bare "MemoryError", against C4 and B1. No fault is needed.
It did so in 2 of 2 runs, and with a length of 12,582,917 at 4,730 MB. The control, with a length of 4,000,000, passes at its 926 MB.

## Cause

It was not traced. The plan does allow more for such a length, but seemingly too little for the work arrays of Bluestein's algorithm. NumPy allocates those in C++, where the `tracemalloc` of `test_footprint.py` does not see them.

## Fix

None has landed.

## Test

`tests/known/cases/leads/awkward_transform_fails_at_the_planned_limit.py`, as an expected failure.
