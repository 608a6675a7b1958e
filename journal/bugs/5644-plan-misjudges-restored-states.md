# 5644: `plan --keep` says that a state starts afresh, but the restart goes on from it

State: fixed. Harm: promise. Found by the tester `operator`, a model.

## How it showed

A run puts steps 0 to 29, and a rollback 10 to 29. `states/` is then put back from before the rollback. `tailrace plan --keep` says "starts afresh, since the run that it follows has left no state before step 30", and offers only the abandoned run's state. The restart goes on from step 9, and names the gap (C4).

It showed in 4 of 4 runs. The control, without the restore, passes.

## Cause

From reading: `_within_reach` (campaign/helper_tasks.py) drops the state of step 9, since the restored list has no run that began at 10. `_with_recorded_runs` (cli/plan/report.py) adds that run only afterwards.

## Fix

`plan` gives the compiler the recording's runs beforehand. `_within_reach` keeps the last state before each run that the compiler knows of, and not only before those in the list.

## Test

`test_it_finds_the_state_from_before_a_rollback_that_only_the_recording_lists` in `tests/cluster/cli/test_plan.py`, and the case `operator/plan_misjudges_restored_states.py`.

## Cost

`plan` reads the list of states twice.
