# 1650: A restart follows a trial that began at time 0

State: fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

A run went to step 29. A trial then began at step 0 and time 0, with a time step of 0.01, and passed step 30. The true restart at 30 had the time 30, and yet went on from the trial's state at the time 0.29: 15780 for 780. Version 0.5.0 does the same.

## Cause

A restart's first time was asked only if some run's clock went on from another's checkpoint. A run that began at time 0 again counted as a new start, beyond doubt.

## Fix

A run from before a start at step 0 is now a rival too, if it has the checkpoint and its clock there is far from the latest run's. It is a long shot: it wins only if the restart's first time can come from its clock, and cannot from the other.
A clock can lead to a time that lies up to four time steps ahead for each step, at its own pace for the long shot ([1723](1723-new-clock-leads-back-to-a-trial.md)) and the faster of the two for the other.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_trial_from_step_0_is_passed_over_if_the_restarts_time_rules_it_out` in `tests/unit/campaign/test_lineage.py`. The tester's case passes on the same grid and on another.

## Cost

After a new start in an old directory, a restart at one of the old checkpoints reads its states at the first step, as in [1028](1028-mistake-with-a-successor.md). A trial with nearly the same times remains [313](313-restart-follows-mistaken-run.md).

## What did not work

Taking the nearest clock, as for other rivals, was rejected on paper. Two starts of one adaptive simulation have nearly the same times, and the noise in the first time step would choose between them.
