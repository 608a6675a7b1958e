# 6720: A step that a new job has joined goes back to its old price

State: fixed. Harm: promise. Found by the simulator's generator, and traced by the failover tester.

## How it showed

Seed 13 broke `bounded` on `e2d0cc3f`: a store held 248 bytes of a rank's tiles, and the ledger had booked 232. Later commits hid it, because the seed's story moved. The ledger's code was that of 0.7.0.

## Cause

A step was on offer to a job that read little. A second job, which read more of the same array, was then submitted and was offered that step too. The ranks cut one large tile for both.
The ledger priced the step by the new tiles only while the second job held it. Once that job had committed, the price fell back to the small tile that was never cut, while the first job hung and kept the large one.

## Fix

The ledger forgets a step's earlier cut as soon as a later pipeline leases that step.

## Test

`test_ledger.py::test_a_step_that_a_new_job_has_joined_keeps_its_price_once_that_job_has_committed_it`. With the fix, seed 13 also passes on `e2d0cc3f`.

## Cost

Nothing while no step has an earlier cut.

## What did not work

Nothing else was tried. A scheduler that takes over reads the earlier cuts from the latest placement, which may be older than the lease. By our reading it can still book such a step too low. We did not test that.
