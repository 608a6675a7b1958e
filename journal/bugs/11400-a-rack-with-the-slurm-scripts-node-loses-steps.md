# 11400: The loss of a rack with a Slurm job's first node can lose accepted steps

State: open. Harm: lost. Found by a model that read the manual of 0.8.0.

## How it showed

The manual said that states and accepted steps survive a rack's loss "unless the rack holds the job's first node". That is a single fault. It has never been run.

## Cause

This comes from reading `side_by_side.sbatch`. The script runs on the first node, and only it starts a lost recorder again on another node. The watchdog that has the job requeued runs on the recorder's node.

If the first node is lost without that one, the requeue sends SIGTERM to the recorder, which should then save. If both are lost, the other racks' workers still hold the states, but nothing saves them before the job ends.

## Fix

None was tried. The script could put the recorder and the watchdog in another rack than its own node, but the loss of that rack and of the script's would then each need a trial.

## Test

None. The tests' Slurm runs on one machine, and none of its tests loses the script's node.
