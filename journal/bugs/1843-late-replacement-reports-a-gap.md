# 1843: A replacement without a step reports steps as left out

State: fixed. Harm: wrong. Found by the tester of the scheduler's late fixes. The fix of [1602](1602-replacement-after-a-cancelled-backlog.md) caused it, and 0.5.0 does not have it.

## How it showed

A recipe was replaced after step 3, and its run closed half a second later. The next run began at step 4, and its first `reason` said that the analysis "leaves out the steps from 4 on". No step was missing, and the values were right.
That happened after two of five such runs, in each of three tries, and never without the replacement.

## Cause

A replacement begins after the promised steps, which may lie beyond the run's end. It then finishes without a step, and its end is its first step.
`Campaigns._taken_over` looks for a gap up to that end, and so counts steps that never came.

## Fix

The gap also stops at the run's end.

## Test

`tests/simulated/jobs/test_replacing.py`.

## Cost

None that was measured.

## What did not work

Reporting no gap for any replacement without a step was rejected on paper. If the old job was cancelled with a backlog, the gap is real.
