# 2924: A long task starts a third time when its first worker is tried again

State: fixed. Harm: promise. Found by the night tester.

## How it showed

With steps of 5 s, one rank's task took an honest 60 s at one step. It began at 0 s, on another worker at 12 s, and on the first again at 43 s.
Its result came after 103 s, and the analysis skipped 12 steps while it was suspended. Every value was right.

On a starved machine, where a healthy worker had been relieved shortly before, a task of 30 s began four times and took 88 s.

## Cause

The task counts as hung, so its worker is relieved for 30 s. At the end of that term the ranks are spread again, whatever is running on them (`Balance._recovered`).

## Fix

A relieved worker's return waits for the step that was moved: see [hung or long](../hung-or-long.md). The task of 60 s now starts twice, takes 67 s, and costs 6 steps.

## Test

`test_a_long_task_starts_only_twice_and_its_first_worker_returns_afterwards` in `tests/simulated/placement/test_capacity.py`.

## Cost

A task of over 90 s still starts a third time, and a minute later than it did. One of over five minutes starts a fourth time.
