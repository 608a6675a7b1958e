# 1644: A restored copy does not undo a rollback on a standing cluster

State: fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

The directory was copied, a trial rolled back, and the copy was moved into the directory's place, as the changelog advises. On the same cluster the next command recorded the trial again, and the restart went on from its state: 21225 for 1225, as `ok`. So it did with `--replace`.

## Cause

A directory at the job's own path was taken for the job's own, and whatever runs it lacked for runs that had yet to be recorded.

## Fix

The campaign notes the latest run that each save has written (`Campaign.saved_run`). A directory that lists runs, but not that one, is an older copy. It undoes those runs if they rolled it back ([1721](1721-backup-taken-for-an-undone-rollback.md)). It undoes those runs if they rolled it back ([1721](1721-backup-taken-for-an-undone-rollback.md)). The command then replaces the idle job, and a replacement that resumes such a directory does not inherit the job's history.

## Test

`test_a_copy_that_takes_the_directorys_place_undoes_a_rollback` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

A proposal lists all of the directory's runs, where it named the last. The directory must be exchanged while no recorder runs, since a running one saves the cluster's runs into it.

## What did not work

Comparing the directory with all of the job's runs was rejected on paper: a recorder that was killed lacks the latest of those too, and must go on with the job.
