# 5068: A captured field's state of 0.4.0 starts afresh after the upgrade

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed

0.4.0 saved the average in `capture(u - time_average(u), when=...)`. The unchanged recipe then starts afresh, "since its state was made from , and the run has float64[8]" (U2, K4). It repeats every time. The control, with the average in the trigger, passes, and so does the same state of 0.5.0 and later.

## Cause

Format 1 lists in `grid` only the arrays behind the trigger's scans. `_from_format_1` (campaign/file_formats.py) takes that for all of them, and `why_unfit` (protocol/restarts/changes.py) wants them equal.

## Fix

None has landed.

## Test

`tests/known/cases/backup/upgrade_loses_the_state_of_a_capture.py`, as an expected failure.
