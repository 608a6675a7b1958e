# 8207: A sum over a C array times a Fortran array overruns every put

State: partly fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

With two arrays of 84 MB, one in each order, every put took 460 to 540 ms.

## Cause

The sum follows one array's order, and took one element of the other from each cache line.

## Fix

`put` only copies each array in its own order, and [the sums are made after `put`](../sums-after-put.md). For two arrays of 84 MB the copy takes 8 ms.

## Test

`test_put_only_copies_and_the_sums_come_from_that_copy` in `tests/unit/protocol/test_sums.py`. No test times a put. `test_a_higher_alert_does_not_wait_for_a_lower_jobs_sum` in `tests/cluster/bridge/test_sums_in_the_simulation.py` is an expected failure for what is left.

## Cost

The sum is still slow, but now in the bridge's thread, where it delays the step's results, and can cost a higher job steps. See [the design](../sums-after-put.md#what-it-costs).
