# 1249: The recorder is not restarted after its node is lost

State: fixed. Harm: lost. Found by the operations tester, and by the campaigns' developer. A repair of [1243](1243-absent-controller-holds-the-nodes.md) caused it, so no release has it.

## How it showed

After the loss of the recorder's node, 330 steps were `missed`, and the job exited with 0.

## Cause

The script took exit code 0 for a recorder that had ended well. But `srun` exits with 0 after a node failure too. The repair had landed without a run of the Slurm tests.

## Fix

The recorder's step writes a file when the recorder ends well. Without that file, the script asks Slurm whether the node is lost.

## Test

`test_a_chain_outlives_an_analysis_node_and_goes_on_from_the_step_of_a_warning` in `tests/cluster/cli/test_slurm.py` already showed it.

## Cost

One more small file while a job runs.

## What did not work

Nothing else was tried.
