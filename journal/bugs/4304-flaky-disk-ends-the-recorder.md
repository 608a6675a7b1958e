# 4304: On a flaky disk the only recorder finds a rival

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

With one call in ten failing with EIO, the recorder exited 1 with "another recorder is writing".

## Cause

`filelock` gives no owner for a lease that it fails to read, and `is_held` took that for a successor. Reading the code showed a second way: a lease whose release has failed is still renewed, and the same process could then wait for it in vain.

## Fix

An unreadable lease counts as held while the holder's folder of drafts is there, since a successor takes that away first. A process releases its own earlier lease before it takes a new one. Only a lease that was renewed during the wait proves a rival. A recorder that has once written also waits out a loss of permission.

## Test

`test_a_lease_that_cannot_be_read_proves_no_rival` and `test_a_writer_does_not_take_its_own_unreleased_lease_for_a_rivals` in `tests/unit/campaign/test_storage.py`.

## Cost

None.

## What did not work

Raising EIO for an unreadable lease was considered. The library also gives no owner for a file with a second hard link, so a backup by `cp -al` would have stopped the recorder for good.
