# 5695: Frequent saves fill the workers, which then kill their executors

State: fixed. Harm: promise. Found by the fixer `memory`, a model.

## How it showed

A scan with 64 MB of state ran on two workers at the planned 1,360 MB, with `job.save` after each of 60 steps. A worker's shared memory grew to 1,037 MiB, and executors were twice killed for lack of memory. No step failed.

## Cause

Each save kept the states that it had named for 5 s, however many saves came in that time. No plan has those states.

## Fix

Only a recipe's two latest saves keep states. An older one that has yet to reach the workers tries again. The same run now stays at 489 MiB.

## Test

`test_frequent_saves_do_not_pile_up_states` in `tests/simulated/jobs/test_recorders.py`. It fails without the fix.

## Cost

The first of three simultaneous saves may need another try. The states of two saves are still in no plan.

## What did not work

Also letting go as soon as a save has ended gave 428 MiB, but `test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind` failed, so that part was undone.
It had only shifted the timing, and so showed an older weakness, which is left: the slow analysis went from step 85 to 97 within one report, and so past the checkpoint at 88 that it was to keep for the next save. That has been seen only in the simulator.
