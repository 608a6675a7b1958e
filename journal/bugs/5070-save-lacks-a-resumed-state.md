# 5070: A save silently lacks a resumed state whose directory has moved

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A sum of `u[::15]` resumed from `edge.state` at step 20. After step 29 the operator renamed that directory, and called `job.save("edge.state")`. It returned with no warning and without that state, and the restart at 30 gave 30 for 45.

## Cause

Until its first step, a resumed analysis is listed with its origin, which was only in a file. The workers had a copy, but under another key and in the new run's chunks, and no save looked there.

## Fix

If the origin's files are gone, a save writes that copy, with the running pipeline's map and signature (`client/resumed_states.py`).

The workers have that copy from the run's first put to its end. Outside that time the renamed directory is the only place that has the state, and a save logs a warning that names the analysis.

## Test

`test_a_resumed_state_without_a_step_is_saved_though_its_directory_has_moved` in `tests/cluster/campaign/test_coverage.py`.
