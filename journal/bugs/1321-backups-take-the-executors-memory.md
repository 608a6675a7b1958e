# 1321: Backups take the memory of a healthy analysis

State: fixed. Harm: lost. Found by the tester of the fixes to votes, copies and memory. The backups of [114](114-suspended-analysis-loses-steps.md) caused it, so no release has it.

## Since [the ledger](../ledger.md)

Backups are gone, and so is this test.

The sections below tell how things stood before that.

## How it showed

A late analysis left two steps `pending` on three workers of 1 GB, and their backups took each store from 384 to 709 MB.
The next run's analysis needed 234 MiB, which is within the executors' 30%. All six of its accepted steps failed with "ran out of memory". There was no fault.

## Cause

Backups could fill the whole share for input, which leaves the executors 15%. No plan knows an analysis' temporary values, and a worker that is short of memory kills executors.

## Fix

Backups are made only while all steps and states together leave the executors their whole share. In the case, all six steps are `ok`.

## Test

`test_backups_stay_out_of_the_memory_that_the_executors_may_use` in `tests/unit/scheduler/test_backlogs.py`.

## Cost

Fewer pending steps have a backup. `python -m tests.promises.hanging --seed 4` had passed with the larger room, and loses a pending step in its crash again.

## What did not work

Dropping backups when the executors need the memory was not built. Memory is looked at once a second, so a short task would take the worker past its limit unseen, and an enforced limit would kill it.
