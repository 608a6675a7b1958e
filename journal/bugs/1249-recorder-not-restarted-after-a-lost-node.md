# 1249: The Slurm script does not restart a recorder whose node is lost

State: fixed. Harm: lost. Found by the operations tester.

## How it showed

With two analysis nodes, the recorder's node was lost. The scheduler started again on the other node, but the recorder did not, in four tries of four.
The job's remaining 320 steps were `missed` and left out of the states, and the job exited with 0.

## Cause

`on_analysis_node` took the exit code 0 to mean that the recorder had finished. But `srun` also exits with 0 after a node failure. The condition came with commit 59753d0.

## Fix

That condition is gone. In a copy of the script without it, the recorder started again and no step was `missed`.

## Test

`test_a_chain_outlives_an_analysis_node_and_goes_on_from_the_step_of_a_warning` in `tests/cluster/cli/test_slurm.py` fails with the condition.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
