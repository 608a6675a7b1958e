# 8307: `correlation_time` is a third too long

State: fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

It was 1.449 on average, for a true 1.082.

## Cause

It had the margins that widened the error.

## Fix

The state keeps the plain estimate, and only the error is widened. The case now gives 1.073.

## Test

`test_two_errors_cover_the_truth_and_come_only_when_they_can` in `tests/unit/analyses/test_time_statistics.py`. It allowed 20% on the median, and now allows 10% on the mean. Its series are longer, since errors come later, and 95% of them must have an error in place of 85%.

## Cost

A resumed state of 0.8.0 has the widened estimate until its next batch ends.
