# 4621: The dashboard adds the window's shift to a histogram's bins

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

Particles at z = 26.5 to 30.5 were drawn at 49.25 to 52.75, live, in a recording and in the CSV file.

## Cause

As [4606](4606-alert-on-bins-is-shifted.md).

## Fix

Plots ask the labels, and tables and recordings store the answer as the attribute `fixed_axes`. See [Moving windows](../moving-windows.md). A variable that an earlier release began lacks that attribute.

## Test

`test_tables_recordings_and_plots_leave_bins_where_they_are` in `tests/unit/graph/test_moving_axes.py`. It checks the plots that the server sends. Nobody has looked at them in a browser yet.

## Cost

One more attribute in tables and recordings.

## What else was tried or weighed

The new field of the labels at first changed the digest of every recorded variable's form, so each would have gone on as `value#2` after an upgrade. The digest now names its fields.
