# 8403: Replaced clusters make a full directory delete the true checkpoints

State: fixed. Harm: lost. Found by the tester of operations, a model.

## How it showed

A simulation marked steps 9 and 19, and outlived two clusters. With room for one state, the directory kept the two states that the new clusters had resumed, and deleted both true checkpoints.

## Cause

`restart_points` marks the state that a restart resumes. It exempted later legs, but not a run that the same ranks form on a new cluster.

## Fix

A state of the run's own launch gets no mark. That is one rule for legs and for new clusters.

Directories of earlier formats have such marks already. `formats/false_marks.py` removes them on reading. Each timestamp lists the ranks' last two marks, so a mark is false if a later cluster's clock has an earlier one and not this one.
A mark that nothing disproves stays, and so does one that a true restart has gone on from. A simulation that had not yet marked anything thus keeps its false marks, but they are older than every true one, and displace none.

## Test

`tests/unit/campaign/test_new_clusters.py`, and `test_replaced_clusters_leave_no_checkpoints_in_place_of_the_true_ones` in `tests/cluster/campaign/test_batch_jobs.py`, which also resumes a directory that 0.8.0 wrote.

## Cost

None. The marks are mended only in formats up to 7.

## What did not work

The old mark cannot be told by its place alone: after a kill, the state that a new cluster resumes is usually a true checkpoint's.
