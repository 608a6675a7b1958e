# 4523: Full disk stops alerts at redistribution

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a full disk or quota under the contact file (the job's folder in the Slurm script, which KEEP fills), the next `redistribute` stops every analysis, a priority-1 alert included, with no other fault: 0 of 20 steps accepted, and `wait_for_analysis` holds the simulation for its whole timeout. Worse than is admitted: the manual names only failovers and new runs. Each leg adds a file to the leadership log (804 files after 800 legs, never pruned), and waits for it, because the roster names the leg (scheduler/leadership/entries.py:50, scheduler/state_machine.py:100).

## Fix

An append that finds the disk full empties the oldest kept entry, and takes its room.
That alone failed if another writer took the block first, if the quota was far exceeded, or if no inode was left. So a run or leg with the same workers now [goes ahead of the log](../ahead-of-the-log.md).

## Test

`tests/simulated/recovery/test_ahead_of_the_log.py`, `test_analyses_go_on_after_a_redistribution_while_the_contact_files_disk_is_over_its_quota` in `tests/simulated/jobs/test_borders.py`, and `test_runs_and_legs_begin_while_the_log_cannot_be_used` in `tests/cluster/test_succession.py`.

## Cost

None while the log works. The first leg in a stall begins a second later. The log still gains an empty file for each leg.
