# 5092: An alert on a time average no longer fires when the field blows up

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`alert(time_average(ez / e["w"].sum()))` gave `failed` on each step after `ez` had become NaN, though every step had particles, and never fired (A3, U1). The last release fires. It showed in every run, and the control passes.

## Cause

The fix of 4618 leaves out each all-NaN step of anything that has particles behind it (`_times_of_values` in `analyses/averages.py`). It asks whether the value is NaN, and not whether rows are missing. By reading, one NaN particle under a sum or mean is left out in the same way.

## Fix

A step is left out only if it has a NaN and some statistic behind it had no rows, which a count of those rows says (`graph/rules/empty_steps.py`).

## Test

`test_a_time_average_shows_a_blow_up_on_a_step_with_rows` and `test_an_earlier_step_without_rows_spoils_no_time_average` in `tests/unit/graph/test_particles.py`.

## Cost

A count for each statistic, and one more elementwise task. A lagged statistic is taken for empty if it is 0 or NaN.

## What else was tried or weighed

Marking the NaN of no rows by its payload was rejected on paper: a weighted mean makes its own NaN from 0/0.
