# 3401: With slow saves, no checkpoint becomes whole

State: fixed. Harm: promise. Found by the check of the promises.

## How it showed

Checkpoints came faster than the recorder saved them. For minutes, the directory had no checkpoint with the states of all analyses.

## Cause

A save finds each analysis' last two checkpoints. If one analysis is further behind than that, it is chance whether a later save finds it at a checkpoint that an earlier save has written for the others.

## Fix

A recorder's save sets a goal: the latest checkpoint that it has found. Each slower analysis keeps its state of that one until the next save (`scheduler/jobs/pins.py`). A new goal is set once all have reached it.
The recorder announces the latest whole checkpoint, even if a later one lacks a state.

Having the quick analyses keep their states instead would take one state for every checkpoint that they are ahead.

A goal is still missed if the scheduler is replaced, or an analysis passes three checkpoints between two progress reports. The next goal then takes its place.

## Test

`test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind` in `tests/simulated/jobs/test_recorders.py`. Its three saves used to give no whole checkpoint.
