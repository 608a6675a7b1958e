# 5032: A scheduler that is started right after a restore makes a living cluster's workers drop everything (relative of 4502)

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

`tar x` of an earlier cluster's files was followed at once by `tailrace scheduler`, while the present scheduler was alive and answering. The new one did not refuse, and both workers logged "starts again, empty". Within a second the living leader had mended the files and deposed it, so the job was still listed, but 113 of 113 accepted steps had no sum or a wrong one. That is against O2 and G1. It is a race: the script met it at its first and at its third try, and one earlier try by hand did not. The control, which waits 4 s after the restore, passes.

## Cause

Until the leader's next `mend`, up to 2 s later, `check_vacant` asks only the dead scheduler that the restored file names (scheduler/leadership/succession.py). The new one claims the restored cluster, whose epoch is *lower* than the workers'. They follow the file, and `refusal_of` dismisses them because `cluster_in_file` matches, without comparing `register.epoch` with its own (scheduler/membership/applicants.py). A worker obeys `Dismissed` at once, although its own scheduler still answers.

## Fix

A scheduler never dismisses a worker whose epoch is later than its own cluster's first. Without jobs of its own it takes over the worker's, as after the loss of a log. Otherwise the worker waits.

## Test

`test_a_scheduler_that_starts_from_an_earlier_clusters_backup_empties_no_worker` in `tests/cluster/test_succession.py`, and the test of `refusal_of` in `tests/unit/scheduler/test_leadership_log.py`.

## Cost

Entries have one more field, `first_epoch`.

## What did not work

Comparing with the scheduler's present epoch. The case still emptied two workers, at its sixth try. The first worker to be taken on raises that epoch past the others'.
