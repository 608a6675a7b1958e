# 8043: A deadline does not count a head start's time

State: open. Harm: promise. Found by [the tester of the engines](../testers/engines-and-the-scan.md), a model.

## How it showed

It never has. By reading, a step could be `ok` although its tasks took longer than the deadline. Its value is right.

## Cause

`_charge_head_starts` in `executor/process.py` charges the time to the pipeline's timesheet, but the step's stopwatch does not run during it.

## Fix

None was tried.

## Test

None. A head start only lasts while a piece is still arriving, and no attempt was made to have one outlast a deadline.
