# 1050: A small machine is sent states that it has no room for

State: fixed. Harm: promise. Found by looking for relatives of [1041](1041-small-machine-stops-a-capture.md).

## How it showed

Between two runs, a recipe had a state of 256 MB on two workers of one machine. A worker with a limit of 200 MB joined from a second machine, and held 344 MiB.

## Cause

The fix for [104](104-unequal-memory-one-machine.md) asks whether the running jobs fit on the second machine. Between runs there are none.
The steps that an earlier run's job still holds were left out too.

## Fix

The states of recipes that have no job count (`_arrange` in `scheduler/jobs/registry.py`), and the small worker stayed at 100 MiB.
An earlier run's steps keep the copies from moving to a machine without room for them. Copies that are already there stay, as 104 requires.

## Test

`test_a_waiting_recipes_states_go_only_to_a_machine_that_has_room_for_them` in `tests/simulated/placement/test_machines.py`,
and `test_they_stay_together_while_an_earlier_runs_steps_would_not_fit` in `tests/unit/scheduler/test_small_machine.py`.

## Cost

While such a recipe waits, each new epoch opens its earlier jobs' outlines.

## What did not work

Nothing else was tried.
