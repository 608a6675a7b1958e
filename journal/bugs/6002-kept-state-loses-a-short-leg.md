# 6002: A kept state loses steps after a short leg

State: fixed. Harm: lost. Found by a tester of 0.7.0, a model.

## How it showed

Under `submit --keep`, a leg ended after the recipe had been compiled for it, and before its job had started. The next leg's states then left out accepted steps:
a sum was 736 for 752, and said `the value lacks steps from 92 to 93`. The case showed it in its 19th try.

## Cause

`Histories.pruned` chose among the stored states and those of the unfinished jobs. A new job's state is a copy of its origin, and with a directory that copy also names the origin's folder.
The copy was chosen, and the stored state, which was not equal to it, was dropped. The end of the leg then withdrew the job, and the copy went with it.
The next job found the state only in the directory. That one had not been carried across the short leg, so the leg counted as a gap.

## Fix

A job that has yet to start has no states (`Histories.with_live_states`). Only a job that has started is sure to hand its states back.

## Test

`test_a_saved_state_outlasts_a_leg_that_ends_before_its_job_has_started` in `tests/simulated/jobs/test_borders.py`.

## What did not work

Comparing states without their folders was rejected on paper. A copy can also differ in its remark, its run and its coverage.
