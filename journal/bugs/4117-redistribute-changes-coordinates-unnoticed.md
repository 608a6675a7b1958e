# 4117: Redistribute changes coordinates unnoticed

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`redistribute` with other coordinates is not refused, although "only the blocks may change", and a dict's table then labels the new steps with the old ones: a pulse at z = 103 is at z = 3. A recipe takes the new ones. Labels are not among the things that must last (scheduler/redistribution.py:18), and a dict uses its first leg's (client/run_job.py:156).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3605](3605-redistribute-takes-other-coordinates.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3605. It has none of its own yet.
