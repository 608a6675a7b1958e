# 5565: A restart follows a trial, though production had already restarted from that checkpoint

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

Production puts steps 0 to 19, then 20 to 29 unrecorded, then 30 to 34. A trial puts 20 to 22. Production restarts at 30 again, and its sum is 3000283: it holds the trial's steps. The `reason` names only the gap from 23 to 29. The manual says that a run which came further makes the restart start afresh (G7, K6).

It showed in 2 of 2 runs, and on b4ebbfcf too. The control records 20 to 29, and passes.

## Cause

From reading: `parents._rivalries` replaces a run that began at or after the step with its ancestor, and takes that ancestor's reach, 20. But the run that began at 30 proves that its line had reached 30.

## Fix

A run that began at the step or later proves that its ancestry had come there, so that is a rival.

The rule of stated parents lost this at first. The reviewer, a model, restored it for a restart at that very step, and the lead for one beyond it (`parents.candidates`).

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_run_that_began_at_the_step_is_a_rival_of_a_later_trial` in `tests/unit/campaign/test_lineage.py`.

## Cost

None.
