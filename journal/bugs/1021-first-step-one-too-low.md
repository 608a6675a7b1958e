# 1021: A `first_step` that is one too low costs the state

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

A restart after step 19 was given `first_step=19`, with times from 20 on. The corrected restart went on from step 9. It came with the fix of bug 310.

## Cause

Two runs' clocks were compared only if the later run began before the other's last step, and not at it.

## Fix

They are compared then too. A true rollback that repeats that step gives it about the same time, so a mistake needs half a time step more.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_the_times_of_the_runs_tell_a_wrong_first_step_without_any_state` in `tests/unit/campaign/test_lineage.py`.

## Cost

None.

## What did not work

Only relaxing the comparison would take a rollback by one step for a mistake.
