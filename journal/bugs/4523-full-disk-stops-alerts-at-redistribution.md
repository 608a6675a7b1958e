# 4523: Full disk stops alerts at redistribution

State: partly fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a full disk or quota under the contact file (the job's folder in the Slurm script, which KEEP fills), the next `redistribute` stops every analysis, a priority-1 alert included, with no other fault: 0 of 20 steps accepted, and `wait_for_analysis` holds the simulation for its whole timeout. Worse than is admitted: the manual names only failovers and new runs. Each leg adds a file to the leadership log (804 files after 800 legs, never pruned), and waits for it, because the roster names the leg (scheduler/leadership/entries.py:50, scheduler/state_machine.py:100).

## Fix

An append that finds the disk full empties the oldest kept entry, and takes its room. That can go on for ever, and serves failovers and new runs too.

It fails if another writer takes the freed block first, if the quota is exceeded by more than the log holds, or if no inode is left. The leg then still waits. The log also still gains an empty file for each leg.
A leg that needs no entry would end both, but a claim would then have to fence off a whole range of epochs. There was no time to check that in the model.

## Test

`test_on_a_full_disk_each_entry_takes_the_room_of_an_older_one` in `tests/unit/scheduler/test_leadership_log.py`.

`test_analyses_go_on_after_a_redistribution_while_the_contact_files_disk_is_over_its_quota` in `tests/simulated/jobs/test_borders.py` is expected to fail: steps are still skipped 30 s after the redistribution. It passes if the disk has room.

## Cost

None while there is room.
