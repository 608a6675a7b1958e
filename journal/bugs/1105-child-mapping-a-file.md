# 1105: A file that a child maps counts as its memory

State: fixed. Harm: lost. Found by the tester of the workers' fixes.

## How it showed

A program that scanned a mapped file of 400 MB had every step fail for lack of memory. It came with the fix of bug 420.

## Cause

A child counted by all its private pages, those of files too.

## Fix

It counts by the lesser of its anonymous and its private dirty pages.

## Test

`test_a_file_that_a_child_maps_is_not_its_memory` in `tests/cluster/worker/test_limits.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
