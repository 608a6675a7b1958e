# 1107: A result of over 4 MiB caps a job at 20 steps a second

State: fixed. Harm: stops. Found by the tester of the workers' fixes. The fix of [406](406-results-outside-the-plan.md) caused it, so no release has it.

## How it showed

A result of 5 MB at 25 steps a second, on workers of 2 GB, had 237 of 300 steps accepted.

## Cause

An executor counted every result as unplanned, and began no later step while over 4 MiB of that was uncommitted. The news of a commit is batched for 50 ms.

## Fix

A declared result now limits the number of steps under way, as intermediate values do, and the executor counts only what exceeds it.
The limit on the rest grows with the memory: it is the coordinator's share for results, divided among all executors, and at least 4 MiB.
The case has 300 of 300 steps accepted, also with the result made by a delayed function.

## Test

`test_large_results_hold_no_step_back_while_there_is_room_for_them` in `tests/unit/executor/test_runner.py`, and `test_no_more_steps_are_under_way_than_their_declared_results_have_room_for` in `tests/unit/scheduler/test_budget.py`.

## Cost

Steps whose result is undeclared and above that limit still do not overlap. The limit is 24 MB for one analysis on four workers of 2 GB. An executor learns it when it loads, so jobs that come later do not lower it until the next epoch.
406's first case peaked at 358 MB of 500, against 327 MB before.

## What did not work

Sending each commit at once was not built. It would cost a run state for each step, and steps still would not overlap.
