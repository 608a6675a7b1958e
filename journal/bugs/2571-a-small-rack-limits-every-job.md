# 2571: A small rack limits every job

State: fixed. Harm: stops. Found by asking the ledger about [unequal racks](../racks.md).

## How it showed

A job that needs 12 GB on each worker of two racks of 16 machines needs 93 GB if the racks have 16, 15 and 1. A machine that names no rack counts as such a small one.
So adding it can get new jobs refused.

## Cause

`loads.shares_after_loss` reserves for copies that still lie in different racks after a loss. The lone machine would then stand by for a whole rack.

## Fix

That of [2381](2381-cover-among-unequal-workers.md): after a loss, the survivors are counted on to share everything evenly. If the copies do not fit in different racks then, they lie on different machines, and the status is `degraded`.
Nothing is reserved for the loss of a rack or machine that holds both copies already.

## Test

`test_a_small_rack_that_joins_gets_no_job_refused` and the test after it, in `tests/unit/scheduler/test_failure_groups.py`.
