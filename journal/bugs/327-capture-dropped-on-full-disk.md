# 327: A capture is given up after a minute of a full disk

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

The disk was full for 70 s. The rows were recorded afterwards, but a capture that the cluster still held was not.

## Cause

A capture waited 60 s for the disk, so as not to hold up later ones, which could not be written either.

## Fix

It waits as long as the rows do. `storage.despite_disk_faults` has no time limit any more.

## Test

`tests/unit/campaign/test_storage.py` has `test_a_capture_waits_for_the_disk_however_long_it_is_full`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
