# 8405: A replaced cluster gives a plain chain two candidates

State: fixed. Harm: lost. Found by the tester of operations, a model.

## How it showed

After one replacement and a kill, the third batch job of a chain started afresh, since two runs might have led up to its step.

## Cause

The false mark of [8403](8403-new-cluster-deletes-checkpoints.md) was the first run's last checkpoint, so the second run looked like a rollback.

## Fix

See that entry.

## Test

`test_an_old_false_mark_makes_no_second_candidate` and `test_only_a_restart_marks_the_state_that_it_resumes` in `tests/unit/campaign/test_new_clusters.py`.

## Cost

None.
