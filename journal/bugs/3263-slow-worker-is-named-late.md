# 3263: The worker behind an overload is named late, or never

State: fixed. Harm: promise. Found by [the outside tester](../an-outsiders-test.md), whose account has the times.

## How it showed

An analysis fell behind, and the status said "No worker has been slow on average". With steps of 5 s it named the worker only after 55 s. With steps of 1 s the scheduler moved the worker's ranks first, and it was never named.

## Cause

The diagnosis used a mean over 12 steps, or a running step of over twice the period. A step of 1.6 periods needs six steps to lift that mean to 80%.

## Fix

Each executor also reports its last step's time. If the analysis is behind, and that step took longer than the time between steps, its worker is named. Advice still waits for the mean.

We did not simply lower the limit for a running step, since the name would then vanish whenever a step began.

## Test

`test_a_worker_is_named_after_its_first_slow_step_if_the_analysis_is_behind` in `tests/unit/client/test_diagnosis.py`.
