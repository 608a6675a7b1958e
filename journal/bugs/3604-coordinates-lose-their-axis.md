# 3604: A dict's coordinates lose their axis at a redistribution

State: fixed. Harm: wrong. Found by the newcomer tester. It came in after 0.6.0.

## How it showed

On a square grid, a dict's `phi * phi.coords["r"]` paired `r` with the last axis from the first redistribution on. Its results were `ok`.
So did a mask such as `where=phi.coords["r"] > 1.5`. A recipe that took such an array from outside its function was wrong in every run.

## Cause

The copy of an analyst's values turns coordinates into plain arrays, which suits a task. A dict's transcript and a recipe use the same copy, but they build analyses from it.

A transcript also did not note that `x.coords` had been taken, since that is no call. So in later legs, a `shift` along an axis that was not declared as moving no longer failed the step.

## Fix

In a copy that builds analyses, coordinates keep their axis (`Copy` in `executor/copies/taking.py`). A transcript lists the axes that were taken as fixed.

## Test

`tests/unit/campaign/test_transcripts.py`.
