# 4117: Redistribute changes coordinates unnoticed

State: open. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`redistribute` with other coordinates is not refused, although "only the blocks may change", and a dict's table then labels the new steps with the old ones: a pulse at z = 103 is at z = 3. A recipe takes the new ones. Labels are not among the things that must last (scheduler/redistribution.py:18), and a dict uses its first leg's (client/run_job.py:156).

## Fix

None has landed.

## Test

`tests/known/cases/clients/redistribute_changes_coordinates_unnoticed.py`, as an expected failure.
