# 2022: An analysis that is removed and added again starts afresh with no reason

State: fixed. Harm: promise. The lead came from a tester of analysts' code.

## How it showed

During a run from step 0, one replacement of a recipe dropped a sum, and the next brought it back. The sum went from 132 to 1 with an empty `reason`. Its `since` was right.

## Cause

A removed analysis' state is let go, so it looks like a new one. A new one gave a reason only if its run began after step 0.

## Fix

In a job that replaces a running one, an analysis without an earlier state says that it has none from before its first step.

## Test

`tests/cluster/campaign/test_adopting.py`.

## Cost

An analysis that a replacement adds for the first time gives that reason too, as it already did in a restarted run.
