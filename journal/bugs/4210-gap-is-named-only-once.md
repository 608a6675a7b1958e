# 4210: Gap is named only once

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A sum that has left out 95 of 110 steps is `ok` with `since=0`, and no field of its latest result differs from a whole sum's, also in the next run. Only step 100 has the `reason` (protocol/control/placement.py:110).

## Fix

None has landed.

## Test

`tests/known/cases/leads/gap_is_named_only_once.py`, as an expected failure.
