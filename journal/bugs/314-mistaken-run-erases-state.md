# 314: A mistaken run's checkpoint erases a true state in memory

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

Without `time=` or `--keep`, a run forgot `first_step` and marked the same checkpoint as the true run. A save then had only the mistaken state.

## Cause

A superseded state was dropped once the new run might have a checkpoint in its place, unless the clock showed the mistake.

## Fix

States from before a run that counted from 0 stay, and have the first claim on the room for superseded states (`lineage.worth_keeping`).

## Test

[A marked state is no longer pushed out](../places-for-states.md).
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_a_run_that_counted_from_0_drops_no_true_state_from_memory` in `tests/unit/campaign/test_lineage.py`.

## Cost

After a deliberate new start, up to three old states stay in memory, in room that was already reserved. A state so large that only one checkpoint fits still has no such room, and needs `--keep`.

## What did not work

Nothing else was tried.
