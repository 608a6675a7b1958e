# 4714: C shift mistake fails every later put

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One `tailrace_shift` with a wrong axis name returns 0, and then EVERY later `tailrace_put` fails (18 of 20), although the solver goes on to give the right name. No call takes the name back, and the run ends as `closed` with 2 results. The name is stored unchecked and passed to each put (native/calls.py:138, :173). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/c_shift_mistake_fails_every_later_put.py`, as an expected failure.
