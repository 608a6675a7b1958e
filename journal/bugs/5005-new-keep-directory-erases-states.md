# 5005: New keep directory erases states

State: fixed. Harm: promise. Found by the tester `core`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. `submit --keep NEW --replace` in mid-run, as when a disk fills, carries the states on (100 since step 0). The same command between a `redistribute` and the next put starts them afresh (72 since step 28).

**How it shows.** 2 of 2. The window is the solver's whole step after each redistribution. The `reason` says that it starts afresh. The weakest of my finds: campaigns.md says "to start over, use a new directory", so only the dependence on a leg's start is clearly against the manual (X3: the run goes on with its states, and analysts notice legs only in the listed ways).

**Cause.** `propose` takes a run for not begun while `reached == run.first_step` (scheduler/jobs/recipes.py:111), which also holds at each later leg's start. `_carries_on` (:64) then treats the empty directory as a fresh start between two runs.

Script: `5005_new_keep_directory_erases_states.py [control]`, with `core2_harness.py`.

## Cause

`propose` asked whether the leg had begun, and not the run.

## Fix

For a replacement it asks whether the whole run has.

## Test

`test_a_recording_that_moves_to_a_new_directory_at_the_start_of_a_leg_keeps_its_states` in `tests/simulated/jobs/test_borders.py`.

## Cost

None.
