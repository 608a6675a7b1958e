# 5202: Means over regions pass the planned limit, or fail every step

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

`u.groupby(labels, groups=100).mean()`, with a static int32 array as labels, ran on two ranks and two workers at the planned limit, with no fault.
With pieces of 101 MB and 1,140 MB, every accepted step failed with a MemoryError, against C4 and B1, in 2 of 2 runs. It passed with three times the limit.
With pieces of 50 MB the steps were `ok`, but a worker reached 111% of its 642 MB, against O6.

## Cause

`ByLabel.start` (`executor/kernels/groups.py`) works on the whole chunk: it widens the labels to `intp`, copies them in `np.maximum`, and widens the values to float64. That is 4.2 pieces of float32, and the task has the default workspace of one.

## Fix

`ByLabel.start` works on 65,536 labels at a time, in the same order as before.

## Test

The case `groupby` of `test_a_step_allocates_no_more_than_is_reserved_for_it` in `tests/unit/graph/test_footprint.py`. It fails without the fix.

## Cost

None that is known. It was not timed.
