# 11301: A growing wave passes for convergence

State: fixed. Harm: wrong. Found by the tester of clients, a model.

## How it showed

`time_statistics` gave a finite error while a tiny oscillation grew exponentially, so the manual's stop fired in 518 of 600 such series. A wave that grew slowly out of noise stopped 573 of 600, after it had passed four standard deviations.

## Cause

A wave cancels within a batch, so it adds to the variance and not to the spread, and shortens the correlation time. The rule of [8302](8302-an-instability-passes-for-convergence.md) looked only at the present step, which passes the mean twice in each period.

## Fix

There is no error while the steps of about the last sixteenth of the run have over 1.5 times the variance of all. None of 3,000 growing waves of five kinds stopped once it had shown. See [the account of the rules](../time-statistics.md#skewed-series-and-growing-waves).

A wave that grows out of noise which had converged long before keeps an error until it has added that much variance. That was at 2 to 5 standard deviations of amplitude in the median, and later if the wave grew many times over between two of its peaks.

## Test

`test_a_growing_wave_has_no_error_even_as_it_passes_the_mean` in `tests/unit/analyses/test_time_statistics.py`.

## Cost

The state has 38 values for each element in place of 37. The new one is optional, so earlier states resume. Stationary series stop up to 5% later.
With the fix of 11300, a step of 524,288 values took 64 and 52 CPU ms in `evaluate`, in place of 57 and 42, in turns on a busy machine.
