# 8301: One long interval gives a tiny error, and stops the run

State: fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

After the times 0, 1 and 100, `time_statistics` gave an error of 0.0012 where the mean was off by 0.27. The manual's stop fired on the third put. Skipped steps did the same.

## Cause

One interval was cut into many batches, which all had its mean and so no scatter.

## Fix

Batches merge until one is as long as the longest interval. [The account of the rules](../time-statistics.md#the-stop-on-convergence) has the measurements, and the options that lost.

## Test

`test_one_long_interval_is_one_sample` and `test_errors_come_again_once_the_run_is_long_beside_a_stall` in `tests/unit/analyses/test_time_statistics.py`.

## Cost

After a stall there is no error until the run has lasted 16 to 32 times as long. A state of 0.8.0 does not say how long its intervals were, so one that has such batches keeps them until they merge.
