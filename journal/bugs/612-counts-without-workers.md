# 612: The counts fall to zero while no worker answers

State: partly fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

With all workers dead, the page showed Accepted 0, and "-26 of the last -380 skipped".

## Cause

A status takes the run state from the workers of the present epoch. If none answered, it took an empty one. That could also happen for a moment in any failover.

## Fix

A client keeps the latest run state that it has seen, and uses it while no worker has a newer one. The cluster's state says `recovering` meanwhile.

**Still open:** a client that has never seen the run, such as a new `tailrace status`, shows no steps until a worker answers.

## Test

`test_a_captures_timeout_holds_and_the_status_keeps_its_counts_while_the_workers_are_away` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.

## What did not work

Nothing else was tried.
