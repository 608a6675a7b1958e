# 505: A lower job's memory gets a higher job's executor killed

State: fixed. Harm: lost. Found by the record tester.

## How it showed

A job of priority 1 needed 65 MB of work space, well within the executors' share. Ten analyses of priority 0 then took 55 MB each. All 8 accepted steps of the higher job failed, and none of the lower job's.

## Cause

A worker that was over its limit killed its largest executor, whatever the priority.

## Fix

The executors' room goes to the priorities from the top down, and within one to the smallest first. Those that find none are killed, all at once (`worker/execution/memory_shares.py`).
A process that compiles a recipe, or restores or saves its states, has that recipe's priority.

## Test

`tests/unit/worker/test_memory_shares.py`.

## Cost

None that we measured. Memory is still looked at once a second, so a worker can be over its limit for that long.

## What did not work

- Always killing the lowest priority first was not built. A higher job that is too large by itself would take every lower one with it, and then be killed all the same.
- The room is not the executors' fixed share, but all that the limit leaves them. Otherwise a higher job that ran well alone, above that share, would be killed when a lower one came.
