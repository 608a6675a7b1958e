# 9302: A seat that 0.8.0 has left stalls the pool

State: fixed. Harm: stops. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

A pool of 0.8.0 was killed with a member in it, and this release served the folder. That member stayed `starting` when it was launched again, and held its place against the queue. The fixes to pools brought this in.

## Cause

A cluster's `jobs.json` now holds whole jobs in place of their ids, so the old file counted as damaged.

## Fix

The new contents have a new name, `given.json`. The old file goes with its cluster's folder.

## Test

`test_a_seat_that_an_earlier_release_has_left_holds_up_no_member` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
