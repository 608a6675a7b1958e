# 4812: Replay misses hdf5 links

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

A `time` that was a soft link was replaced by the steps' numbers.

## Cause

h5py's `visititems` visits objects, not names.

## Fix

`members` follows every link, and stops at cycles. A `time` whose link is broken is refused.

## Test

`test_the_times_of_hdf5_are_found_wherever_they_lie` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
