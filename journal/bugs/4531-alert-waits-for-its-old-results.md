# 4531: Alert waits for its old results

State: open. Harm: promise. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With two of three machines paused, one of three like alerts never fires in 45 s, though it has no state and the others fire after 13 s. It waits for the holders of its old results (scheduler/placement/assignment.py:413).

## Fix

None has landed.

## Test

`tests/known/cases/leads/alert_waits_for_its_old_results.py`, as an expected failure.

## What is in the way

From reading, the wait is in `resumed` (`scheduler/jobs/resumption.py`). Without either coordinator nobody knows which results were published, and results are numbered without gaps.
Going on would take a second stretch of results that the first is later joined to. That was not tried.
