# 608: The line to copy saves another capture

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

With two captures on one trigger, the line saved the first whichever was clicked. After a `replace` it raised `KeyError`, and an earlier run's capture could not be chosen.

## Cause

The page remembered only the chosen step. The line found its job by name, and the capture by step among those of all runs.

## Fix

The page remembers the capture that was clicked. The line finds the job by its id, then the run, then the step. A dict's job has `runs()` too, so one line serves both kinds. The id travels as text, because JavaScript would round its 60 bits.

## Test

`test_the_line_to_copy_saves_the_capture_that_was_clicked` in `tests/cluster/dashboard/test_dashboard.py` runs the line for four captures of one step, in a browser.

## Cost

None.

## What did not work

Nothing else was tried.
