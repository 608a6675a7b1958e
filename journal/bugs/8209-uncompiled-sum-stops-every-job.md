# 8209: A low job's sum that a rank cannot compile stops every job

State: fixed. Harm: stops. Found by the tester of the ranks, a model.

## How it showed

Under `ulimit -v`, a low recipe with a sum made the rank skip 40 of 40 steps, also for a higher alert.

## Cause

The rank compiled the sums of all jobs as part of one contract. LLVM did not fit, and the rank tried again for ever.

## Fix

Nothing is compiled: [the sums are made after `put`](../sums-after-put.md). A sum that the interpreter lacks a loop for is known at the submit. Its elements are sent, and `job.contract` names the loop.

## Test

`tests/cluster/bridge/test_sums_in_the_simulation.py` runs a rank with a sum, and checks that its process maps no further code, from a file or in memory. `test_the_contract_says_why_no_rank_is_asked` in `tests/unit/protocol/test_sums.py` has the missing loop.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
