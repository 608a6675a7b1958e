# 4523: Full disk stops alerts at redistribution

State: open. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a full disk or quota under the contact file (the job's folder in the Slurm script, which KEEP fills), the next `redistribute` stops every analysis, a priority-1 alert included, with no other fault: 0 of 20 steps accepted, and `wait_for_analysis` holds the simulation for its whole timeout. Worse than is admitted: the manual names only failovers and new runs. Each leg adds a file to the leadership log (804 files after 800 legs, never pruned), and waits for it, because the roster names the leg (scheduler/leadership/entries.py:50, scheduler/state_machine.py:100).

## Fix

None has landed.

## Test

`tests/known/cases/operator/full_disk_stops_alerts_at_redistribution.py`, as an expected failure.
