# 421: `deadline` counts one stretch of work, and not the step

State: fixed. Harm: promise. Found by the record tester.

## How it showed

With `deadline=2`, a step of three stages, each 1.6 s on another worker, was `ok`.

## Cause

A store timed only how long its executor had been on one step without a break.

## Fix

A step keeps the ticks that have been spent on it, and values for other workers carry that count. So an executor knows the longest chain of work behind its task, and its store kills it once that passes the deadline.
The ticks are the stores', so a paused machine adds none.

## Test

`test_a_deadline_counts_a_steps_work_on_all_workers` in `tests/cluster/worker/test_ordinary_process.py`. In the case the step now fails after 2.2 s.

## Cost

A step that used to slip through now fails. The count starts again in an executor that is replaced.

## What did not work

Timing a step by the wall clock was dropped on paper. It would count a late rank, a backlog or a failover, and so let a fault turn an accepted step into a failed one.
