# 6027: The dashboard goes blank when zoomed on a moving window, and has wrong labels

State: fixed. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

A zoomed curve goes blank on a moving window, and a table of particles wraps under the wrong headings. The page also shows a contract of "101%", particles as "cells", and "recorded now" while paused.

## Cause

A curve's zoom was kept in coordinates, which the window left behind. All text tiles wrapped. The banner always counted cells. A paused page added "now" to every state, also in a recording, which has no present.

## Fix

A zoom is kept as distances from the curve's start, as that of a picture was. A table scrolls sideways. An alert without an index counts values. A recording's cards get no "now".

The "101%" stays. It is the bytes that the ranks send over the bytes of their arrays, and a job that needs a whole array and also summaries of it gets more than all. Such a job on a field of 64 by 64 cells showed 100.2%. The tester's own job was not run again.

## Test

`tests/cluster/dashboard/test_dashboard_pictures.py`, and `test_an_alert_on_a_number_has_no_place` in `tests/unit/dashboard/test_dashboard_board.py`.
