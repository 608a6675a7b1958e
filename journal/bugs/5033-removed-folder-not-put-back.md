# 5033: A contact file that is removed with its folder never comes back, and the next scheduler erases the living cluster (rest of 4506)

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

After `rm -r` of the contact file's folder the cluster ran on, but the file was still missing 35 s later, so no new command could find it. An operator made the folder again, and started a scheduler with the same path. It did not refuse: the living one exited, and all jobs were gone. That is against O2 and operations.md ("If the contact file or the log is removed ... puts it right within 2 s"). The file stays away always. The loss came in 2 of 4 tries. The control, which empties the folder but leaves it, passes.

## Cause

`mend` returns for as long as the folder is missing (scheduler/leadership/succession.py). After the `mkdir`, the new scheduler has no log either, so `await_mending` does not wait, and it wins unless the leader's next `mend` comes first. Its first epoch is later than all of the living cluster's. By the code, the same race follows `rm -r` of the file and the log together.

## Fix

The leader makes the folder again once two looks in a row have missed it, so within 4 s. One look is not enough, since `mv new run` would then move the new folder into the one just made.

A scheduler that starts before then finds nothing that tells it of the living one, and replaces it. But it has ended no cluster on purpose, so it now takes over the workers' jobs, as it already did for workers that were given `tcp://`.

## Test

`test_a_leader_puts_back_a_removed_folder` in `tests/unit/scheduler/test_leadership_log.py`, and `test_a_scheduler_that_finds_the_whole_folder_removed_takes_over_the_workers_jobs` in `tests/cluster/test_succession.py`.

## Cost

A folder that is removed or renamed under a living cluster comes back, with the contact file and the log in it.
Removing the whole folder no longer empties the workers that are left. Removing only the contact file still does.
One case of a test in `tests/unit/scheduler/test_succession.py` had demanded that dismissal, and now demands that the worker be taken on.
