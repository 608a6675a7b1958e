# 103: A waiting simulation costs a hung analysis its steps

State: fixed. Harm: lost. Found by the review tester.

## How it showed

One task took over 20 s, and the next simulation was already waiting when the run ended. Every accepted step behind that task was `lost`.
If the next simulation came two seconds later, all were analysed.

## Cause

A draining job takes its timestamps from the workers' reports on the seal that opens the next run. To keep reports small, a worker listed its timestamps
only once a run state had told it that the ranks had left. But the scheduler batches run states, and it opened the next run as soon as it knew that itself.
The workers had not heard, reported no timestamps, and dropped them as items of an old run.

## Fix

A worker always reports the timestamps that it holds. What it reports must not depend on what it has heard.

## Test

`test_a_report_has_the_timestamps_though_the_store_has_not_heard_that_the_run_is_over` in `tests/unit/worker/test_replicas.py`.

## Cost

In each failover, the reports of rank 0's two holders carry one timestamp for each leased step.

## What did not work

Nothing else was tried. Making the scheduler send the run state first would have left the same race, since a seal goes straight to each worker
and a run state goes down the tree.
