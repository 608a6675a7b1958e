# 2461: `evaluate` misreads saved output

State: fixed. Harm: wrong. Found by a trial on files as models write them.

## How it showed

Fill values of a masked Dask array or list counted as data (5e18 for 280), and an ensemble axis was taken for time. An h5py dataset crashed it, an unused variable of text or dates had the whole file refused,
and compressed chunks that span many steps were unpacked again for each step.

## Cause

NumPy's conversion drops masks. Without an axis called `time`, `t` or `step`, the first axis was assumed. Every array was examined, used or not, and anything with `dims` was taken for xarray's.

## Fix

Reading is now the package `datasets`. An array is opened when the recipe asks for it. The time axis is evident, or named by `time_dim`, or the call is refused.
All analyses go through the steps together, and a chunk's steps are read at once, up to 1 GiB for each array.

## Test

The last four tests in `tests/unit/client/test_offline.py`, and the cases of unusable input.

## Cost

None. A mean over 200 steps of 400 x 400 float32, in zlib chunks of all steps, takes 0.50 to 1.04 s in three runs. NumPy takes 0.47 s, and 0.6.0 took 69 s in one run on a busy machine.

## What did not work

Reading masked floats as NaN was rejected on paper. `put` refuses them, and `evaluate` should not pass what the cluster would not.
Always reading ahead would spare asking each library for its chunks, but some readers have a file for each step and take no slice of time.
