# 8956: A stop during a stall of the file system leaves the recipe

State: fixed. Harm: promise. Found by the tester of the remaining promises, a model.

## How it showed

`tailrace stop` exited with 0, and the next cluster ran the stopped job.

## Cause

The scheduler answered at once, and waited only 3 s for the disk.

## Fix

It answers, and stops the workers, once the stop is on disk. If the file can be neither written nor removed, the cluster stops and `stop` fails with the remedy.

## Test

`test_a_stop_is_answered_only_once_it_is_on_disk` in `tests/cluster/campaign/test_restored_recipes.py`.

## Cost

While the file system stalls, the workers stay. A stand-in ends with its worker, so they cannot go first.
