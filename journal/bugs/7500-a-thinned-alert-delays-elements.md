# 7500: An alert that reads every n-th step delays the other analyses

State: fixed. Harm: speed. Found by the tester of paths, a model. No release had it.

## How it showed

Two ranks put 1 MiB every 0.4 s. Beside `alert(x[::2])`, an analysis of the elements came 110 ms after the put on the alert's steps, and 15 ms after it on the others. Before aa7cb54f it took about 21 ms on the alert's steps.

## Cause

The coordinator named the step that it had concluded by its record's `start`. A record also covers the steps before it that the pipeline does not ask for.
So no rank was told to proceed, and the elements waited for a quarter of a step.

## Fix

It names the record's last step. The same run then took 17 to 22 ms on the alert's steps.

## Test

`test_a_rank_is_told_to_proceed_by_an_alert_that_reads_only_every_third_step` in `tests/simulated/jobs/test_summaries.py` fails without the fix.
