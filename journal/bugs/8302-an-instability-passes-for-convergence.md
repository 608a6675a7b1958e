# 8302: An instability passes for convergence

State: fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

A flux had no error, rightly. Then a mode went unstable, and the run was stopped at 1.13 ± 0.04. The mean ended at 11.8. A blow-up gave 4.7e253 ± 0.

## Cause

The spread covered only whole batches, and the variance all steps. So a growth in the open batch shortened the correlation time, and made the old spread trusted. The test for a constant series overflowed.

## Fix

The open batch counts in the spread. There is no error on a step that is four standard deviations out, nor for a series that has been constant. [The account of the rules](../time-statistics.md#the-stop-on-convergence) has the measurements, and the options that lost.

## Test

`test_no_stop_fires_once_a_growth_has_shown`, `test_the_error_covers_what_the_open_batch_has_added` and `test_neither_a_drift_nor_a_series_that_has_been_constant_so_far_has_an_error` in `tests/unit/analyses/test_time_statistics.py`. The last had asserted an error of 0 for a constant.

## Cost

A cell that is always constant has the error NaN, and no longer 0.
