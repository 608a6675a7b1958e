# 612: The counts fall to zero while no worker answers

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

With all workers dead, the page showed Accepted 0, and "-26 of the last -380 skipped".

## Cause

A status takes the run state from the workers of the present epoch. If none answered, it took an empty one. That could also happen for a moment in any failover.

## Fix

If no worker answers, the client asks the scheduler for its run state. It also keeps the latest that it has seen, for the moments of a failover in which only workers of another epoch answer.

With the counts right, a run on real processes showed a relative: the banner stayed green for 5 s after the last worker's death, because a status from the scheduler alone counted as word from the workers. The cluster is now `unreachable` at once.

## Test

`test_a_captures_timeout_holds_and_the_status_keeps_its_counts_while_the_workers_are_away` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

A field each in `Describe` and `Overview`.

## What did not work

The first fix only kept the last run state. A new client, such as `tailrace status`, then still showed no steps.
