# 4106: File resets state at redistribution

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A file that changes during a run resets a state at the next `redistribute`, though the manual says that such a file is data and resets nothing. A simulation that rewrites `weights.txt` as it rebalances loses its sum at each of 3 redistributions: 340 since step 15 for 600 since 0. The `reason` says so, but `adopt` cannot help within the run. Each leg compares reads as a restart would (campaign/identity/recognition.py:106).

## Fix

None has landed.

## Test

`tests/known/cases/operator/file_resets_state_at_redistribution.py`, as an expected failure.
