# 4815: Dates wrap after 292 years

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Dates wrap after 292 years: in a run from 1850 to 2200, day 109572 has the time of day -103932. The difference overflows int64 nanoseconds (datasets/time_axes.py:95).

## Fix

None has landed.

## Test

`tests/known/cases/outside/dates_wrap_after_292_years.py`, as an expected failure.
