# 5272: The dashboard of a recording mixes two runs after the directory is restored from another copy

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

Two copies of a campaign went on from step 5 with other values. While `tailrace dashboard kept` shows the trial, the good copy is moved into its place. No recorder runs. The plot's data, from which the CSV file is made, then has the trial's 1015 to 5045 at steps 5 to 9, where the recording has 15 to 45, and goes on with the good copy's 55 and 66 (D1, D3). Nothing says so. It showed in 2 of 2 runs, and the control, whose dashboard starts after the restore, passes.

## Cause

By reading: `RecordedResults.extends` (dashboard/replay.py) compares only the numbers of the surviving rows, and not their runs, steps or statuses.

## Fix

The panels go on only if each earlier row still has its run, step and status. The dashboard looks again whenever any store has changed, and no longer only when the latest date has.

## Test

`test_a_recording_that_is_restored_from_another_copy_is_drawn_anew` in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

A late result makes the dashboard read the recording again. Before, it stayed `missed` there.
