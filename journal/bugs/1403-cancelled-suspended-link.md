# 1403: Cancelling a suspended link does not end its chain

State: fixed. Harm: promise. Found by the tester of the campaigns' fixes.

## How it showed

After `scontrol suspend` and `scancel`, the next link started and ran on. It came with the fix of [339](339-slurm-twins-both-give-way.md).

## Cause

Slurm kills a suspended job outright, so the script could not withdraw the next link. Nor can a link that waits in the queue after the loss of its first node.

## Fix

A link ends at once if Slurm lists the one before as cancelled. The queue forgets that job after some minutes (`MinJobAge`), so the link asks `sacct` too.

For sites without accounting, a link leaves a file as it is suspended, or as it has itself requeued. It removes that when it goes on, so the next link finds one only after a cancel.

Slurm's controller may also requeue a link before the link notices its lost node. The watchdog on an analysis node then gets SIGTERM, sees that the job's count of restarts has risen, and leaves the same file.
Only a link that loses its first node and that of the watchdog at the same moment leaves no sign.

## Test

`test_cancelling_a_suspended_link_ends_its_chain` in `tests/cluster/cli/test_slurm.py`. In `test_a_chain_ends_although_slurm_has_forgotten_its_cancelled_link`, stand-ins for `squeue` and `sacct` do the forgetting and the remembering.
`test_a_chain_ends_if_a_link_that_slurm_has_requeued_is_cancelled_and_forgotten` has the requeue.

The script was also run once with a real `slurmdbd` 22.05 and MariaDB, with `MinJobAge=2` and the next link held until the queue had forgotten the first. The chain ended after the cancel of a suspended link, and went on after a killed script.

## Cost

One more `squeue` and one `sacct` for each link.

## What did not work

Leaving a file on SIGTSTP was at first rejected on paper, as it would also end the chain if a suspended link lost its node. But such a link is requeued, and removes the file as it starts again.
