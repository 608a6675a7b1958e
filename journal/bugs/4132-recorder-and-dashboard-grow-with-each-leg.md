# 4132: Recorder and dashboard grow with each leg

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The recorder and the dashboard grow with every redistribution, without bound: 5.4 and 10.5 MB a leg for two profiles on an axis of 65,536 coordinates. After 80 legs they held 524 and 944 MB, against 93 and 78, so a day with one a minute would take 8 and 15 GB. Each leg's job is cached with its labels and never dropped, though the cluster keeps 32 (client/recipes/runs.py:66, client/run_job.py:77). 0.6.0 has no `redistribute`.

## Fix

None has landed.

## Test

`tests/known/cases/stress/recorder_and_dashboard_grow_with_each_leg.py`, as an expected failure.
