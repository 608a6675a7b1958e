# 5104: A time average is NaN if its first step holds an infinity

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

The average was `ok` NaN where `np.trapezoid` gives infinity (A2). The last release has it too. It showed in every run, and the control passes.

## Cause

The first interval's share is 1, so the mean so far is multiplied by 0 (`_weights` in `executor/kernels/running_means.py`).

## Fix

A mean with the weight 0 is replaced by zeros.

## Test

`test_a_time_average_keeps_an_infinity_of_its_first_step` in `tests/unit/graph/test_precision.py`.

## Cost

One more array of the mean's size, on the second step only.
