# 5106: One masked cell makes a time average leave out the steps without particles

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

With one cell of `ez` always NaN and counts of 8, 0, 0, 0, 8, `time_average(ez * e.count())` was `ok` 8 for 2 in every other cell (A2, U1). It is right in the last release, and before `6df9d931`. It showed in every run, and the control passes.

## Cause

`unless_without_rows` fails a step if any element is NaN and any statistic had no rows, even a count, sum or histogram, which is then a true 0 (`graph/ir/samples/empty_steps.py`).

## Fix

The third rule for bug 4618 asks the statistics themselves: the largest parts of the value that have only particles behind them. A step is left out only where one of those is NaN, and its rows were missing or it is a single number whose sums are all finite. A count is never NaN.

## Test

`test_a_masked_cell_makes_no_time_average_leave_out_a_true_count_of_zero` and `test_an_empty_bin_fails_no_step_of_a_time_average` in `tests/unit/graph/test_particles.py`.

## Cost

A few more small tasks for each statistic.

## What else was tried or weighed

The first rule asked only whether the value was all NaN, and the second only whether some selection was empty. Neither asked where the NaN came from.
