# 1284: A rollback by one longer step is taken for a mistake

State: fixed. Harm: wrong. Found by the developer of the analysis language, from a tester's lead.

## How it showed

A run repeated the last step before a checkpoint with a time step of 1.5 or 2 times the old one, and put no other. The next restart followed the abandoned run.
This was shown on the functions that choose the run, and not on real processes.

## Cause

Since [1021](1021-first-step-one-too-low.md) such a run is doubted, and the restart's own first time decides. A run with one known time was taken
to have a time step of 0, so its clock seemed to lead elsewhere.

## Fix

Such a run is given the time step of its rivals.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_the_restarts_time_tells_one_repeated_longer_step_from_a_mistake` in `tests/unit/campaign/test_lineage.py`.

## Cost

None.

## What did not work

The first design held.
