# 1403: Cancelling a suspended link does not end its chain

State: partly fixed. Harm: promise. Found by the tester of the campaigns' fixes.

## How it showed

After `scontrol suspend` and `scancel`, the next link started and ran on. It came with the fix of [339](339-slurm-twins-both-give-way.md).

## Cause

Slurm kills a suspended job outright, so the script could not withdraw the next link. Nor can a link that waits in the queue after the loss of its first node.

## Fix

A link ends at once if Slurm lists the one before as cancelled. The queue forgets that job after some minutes (`MinJobAge`), so the link asks `sacct` too.

**What remains** is a site without accounting, where a link that waits that long for its nodes still runs. The manual says to cancel it too. No process of the chain runs between the cancel and that link's start.
The files that the job leaves are those of a killed script or a lost node, after which the chain must go on.

## Test

`test_cancelling_a_suspended_link_ends_its_chain` in `tests/cluster/cli/test_slurm.py`. In `test_a_chain_ends_although_slurm_has_forgotten_its_cancelled_link`, stand-ins for `squeue` and `sacct` do the forgetting and the remembering. It is expected to fail without accounting.

The script was also run once with a real `slurmdbd` 22.05 and MariaDB, with `MinJobAge=2` and the next link held until the queue had forgotten the first. The chain ended after the cancel of a suspended link, and went on after a killed script.

## Cost

One more `squeue` and one `sacct` for each link.

## What did not work

Leaving a file on SIGTSTP was rejected on paper. It would also end the chain if a suspended link lost its node.
