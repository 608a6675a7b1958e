# 11300: Two errors cover the mean of a skewed series too seldom

State: partly fixed. Harm: wrong. Found by the tester of clients, a model.

## How it showed

On log-normal series, two errors of `time_statistics` covered the truth at 84 to 86% of the stops. The tester's script showed the same again. With a Pareto tail it was 79%.

## Cause

In a skewed series, the mean and the variance are low together, and a stop picks just those moments. The fix of [8020](8020-errors-cover-too-seldom-at-a-stop.md) waited for ten bursts, and then took the mean for normal. It is not yet.

## Fix

The error allows for two more bursts, whose size follows from the kurtosis. That changes next to nothing for a normal series, and fades as the run goes on.
The tester's two families are covered at 97 and 98% of their first errors, and nine new ones at 94 to 99% of their stops. [The account of the rules](../time-statistics.md#skewed-series-and-growing-waves) has the measurements, and the options that lost.

## What stays open

A log-normal series whose logarithm has the standard deviation 2 is covered at 86% of its first stops, where it was 71%. In a run so short that only one in eight stops at all, it is 69%.

No rule can reach 90% for every stationary series, unless it never stops. Take any series on which a rule stops within n steps, and add a burst with the chance 1/(100 n) on each step, large enough to double the mean.
In 99% of the runs the first n steps are the same, so the rule stops with the same mean and error. A longer tail is that example by degrees. A wider allowance only moves the family at which it fails.

## Test

`test_two_errors_cover_the_truth_at_the_stops_of_a_skewed_series` in `tests/unit/analyses/test_time_statistics.py`. Its second case is an expected failure.

Two older tests have changed. The one of a bursty series runs 8,000 steps in place of 5,000, since too few of its series stop by then. The one that resumes a state of 0.8.0 allows a tenth in `error`, which now depends on the kurtosis that this state lacks. All other keys must still be equal to the bit.

## Cost

A bursty or long-tailed series stops 1.3 to 2.5 times as late, and its error is then wider than it need be: most are covered 97 to 99% of the time. A normal series stops at most 4% later.
