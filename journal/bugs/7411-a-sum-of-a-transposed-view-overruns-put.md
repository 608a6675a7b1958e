# 7411: A rank's sum of a transposed view overruns `put`

State: open. Harm: promise. Found by the release tester, a model, with the old case of [510](510-transposed-view-overruns-put.md).

## How it showed

A rank puts 185 MB of float32 whose last two axes are swapped, and a job sums it. All of 12 puts took 277 to 388 ms of CPU time, over their bound of 200 ms. In 0.7.0 six puts took 123 to 163 ms on the same busy cores.

## Cause

This comes from reading, and from the test below. Ranks now make such a sum themselves, in C's or Fortran's order, so that it has the same bits as a worker's ([6600](6600-order-of-a-slice-follows-other-jobs.md)).
If the neighbours in memory lie along a middle axis, that walk takes one element from each cache line. The copy reads such a view in bands, and the sums' kernels do not.
The scheduler chooses sums by counts, and does not know an array's strides.

## Options

Neither was built.

- Feeding the kernel from the copy's band keeps the bits. But a kernel is bound to whole arrays, and would have to take one band after another.
- Walking such a view in its own order is fast. Its sum's last bits would then depend on whether another job reads the elements, as in 0.7.0.

A second look found no small fix either. A variance reads its first values twice, so it cannot follow a band. Copying the whole view to scratch memory first keeps the bits and the bound,
but takes a block's memory beyond `buffer_bytes`. Sending the elements would break the scheduler's plan of memory. Each option trades one promise for another.

A simulation can put the array in its own order, and leave the transpose to the analysis.

## Test

`test_a_sum_of_a_transposed_view_costs_a_put_no_more_than_its_copy` in `tests/unit/protocol/test_sums.py` is an expected failure. The sum of 67 MB took 124 ms, and the copy 49 ms.
