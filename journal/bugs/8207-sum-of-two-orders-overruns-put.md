# 8207: A sum over a C array times a Fortran array overruns every put

State: fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

With two arrays of 84 MB, one in each order, every put took 460 to 540 ms.

## Cause

The sum follows one array's order, and took one element of the other from each cache line.

## Fix

`put` only copies each array in its own order, and [the sums are made after `put`](../sums-after-put.md). For two arrays of 84 MB the copy takes 8 ms.

## Test

`test_put_only_copies_and_the_sums_come_from_that_copy` in `tests/unit/protocol/test_sums.py`. No test times a put.
`test_a_higher_job_does_not_wait_for_a_lower_jobs_sum` in `tests/cluster/bridge/test_sums_in_the_simulation.py` shows the second fix.

## Cost

The sum is still slow, and its own job skips steps if it takes longer than one.
At first it ran in the bridge's Python thread, where it cost a higher job steps too. It now has [a native thread](../sums-in-a-thread.md).
A higher job that also sums can still lack room for its copy, which is [9900](9900-higher-sum-lacks-room-beside-slow-lower-sums.md).
