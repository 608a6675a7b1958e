# 1403: Cancelling a suspended link does not end its chain

State: partly fixed. Harm: promise. Found by the tester of the campaigns' fixes.

## How it showed

After `scontrol suspend` and `scancel`, the next link started and ran on. It came with the fix of [339](339-slurm-twins-both-give-way.md).

## Cause

Slurm kills a suspended job outright, so the script could not withdraw the next link. Nor can a link that waits in the queue after the loss of its first node.

## Fix

A link ends at once if Slurm lists the one before as cancelled. Slurm may forget that job after some minutes (`MinJobAge`), so a link that waits longer for its nodes can still run. The manual says to cancel it too.

## Test

`test_cancelling_a_suspended_link_ends_its_chain` in `tests/cluster/cli/test_slurm.py`. For what remains, `test_a_chain_ends_although_slurm_has_forgotten_its_cancelled_link` is expected to fail. A stand-in for `squeue` does the forgetting.

## Cost

One more `squeue` for each link.

## What did not work

`sacct` would remember for longer, but needs accounting, which a site may lack. It was not tried.
