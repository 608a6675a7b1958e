# 5444: On a full disk, a retiring worker leaves between two runs, and the next run gets no analysis (rest of 4523)

State: fixed. Harm: stops. Found by the tester `cluster`, a model.

## How it showed

The contact file's disk ran out of inodes, and one of three workers got SIGTERM. It stayed, and steps went on. When the run closed, it exited with 0. In the next run the recipe's alert got 0 of 10 steps after a wait of 30 s, and the cluster waited for the log, in 2 of 2 runs (G8). operations.md says that retiring workers wait while the others go on. The control without the signal passes.

## Cause

From reading. Between runs nothing is irreplaceable, so the worker leaves once it has waited 10 s, although no epoch has released it (`Departure.is_handing_over`). The next epoch then has other members, and needs the log.

## Fix

A worker whose retirement the scheduler has put off stays for as long as some peer does, like one that holds results. An epoch ahead of the log no longer counts as the answer to its request.

## Test

`test_a_retiring_worker_waits_for_the_log_between_runs_unless_all_others_retire_too` in `tests/simulated/recovery/test_ahead_of_the_log.py`.

## Cost

An idle worker too now waits for room, or for a second signal.
