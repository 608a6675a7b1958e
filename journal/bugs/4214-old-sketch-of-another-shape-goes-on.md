# 4214: Old sketch of another shape goes on

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A sketch that 0.6.0 saved goes on under `version=1` for a field of half the rows, and its variance is `ok` 6,273,100 for 66,288, `since=0`. The only `reason` is the note that every edit gets. An old signature lacks the shape, and nothing says that it is taken on trust (scheduler/jobs/restore_sources.py:221).

## Fix

None has landed.

## Test

`tests/known/cases/leads/old_sketch_of_another_shape_goes_on.py`, as an expected failure.
