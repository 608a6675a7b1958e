# 2571: A small rack limits every job

State: open. Harm: stops. Found by asking the ledger about [unequal racks](../racks.md).

## How it showed

A job that needs 12 GB on each worker of two racks of 16 machines needs 93 GB if the racks have 16, 15 and 1. A machine that names no rack counts as such a small one.
So adding it can get new jobs refused.

## Cause

`loads.shares_after_loss` reserves for copies that still lie in different racks after a loss. The lone machine would then stand by for a whole rack.

## Fix

None. After a rack's loss it would be enough to keep the copies on different machines. The estimate and `assignment.arrange_for_backlog` would have to change together, or the backlog could overfill the small rack.

## Test

None.
