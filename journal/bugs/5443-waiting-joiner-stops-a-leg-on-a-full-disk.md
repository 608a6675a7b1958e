# 5443: On a full disk, a worker that waits to join makes the next redistribution stop every analysis (rest of 4523)

State: fixed. Harm: stops. Found by the tester `cluster`, a model.

## How it showed

Two workers had the default memory limit. The contact file's disk ran out of inodes, and a third worker was started on one of their machines. Steps went on. After `redistribute`, a priority-1 alert got 0 of 10 steps after a wait of 30 s, in 2 of 2 runs (G8, X3). operations.md says that joiners wait while the others go on. The control without the joiner passes.

## Cause

From reading. `Regrouping.prepare` puts the joiner on the bench, but `with_limits` still divides the machine's memory among all who have reported. The serving members' `memory_limit_bytes` change, and `Log.go_ahead_if_stalled` compares whole `Member`s, so the epoch waits for the log.

## Fix

Only the workers' ids are compared. Their limits play no part in the rule's safety.

## Test

`test_a_joiner_that_lowers_the_default_limits_on_its_machine_holds_up_no_leg` in `tests/simulated/recovery/test_ahead_of_the_log.py`. The earlier test gave each worker a limit.
