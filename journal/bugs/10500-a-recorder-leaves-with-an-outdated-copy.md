# 10500: After SIGTERM a recorder leaves with an outdated copy of a capture

State: fixed. Harm: lost. Found by the tester of the fixes for saved data, a model. It came with the fix of [10100](10100-a-capture-is-cut-short-for-good.md), and was in no release.

## How it showed

Workers and recorder had SIGTERM while a capture grew. The ranks put their promised steps, and closed while the recorder still wrote its first unfinished copy. It then left with that copy, which had 39 of the 43 accepted steps.

## Cause

The recorder's goals stand once they have settled, and the growing capture was not among those to be saved whole. At the run's end it stopped growing, so it called for no further copy either.

## Fix

Only the goal for the rows stands. A capture that has stopped growing is to be saved whole.

## Test

`test_a_growing_capture_becomes_a_goal_when_the_run_ends_after_the_goals_have_settled` in `tests/unit/campaign/test_termination.py`.

## Wrong guess

This order of events was thought of with the first fix, and taken to be safe. That assumed that the last copy had been begun when the goals settled, but an earlier one may still be under way.
