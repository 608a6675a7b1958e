# 4522

State: open. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under `sbatch --array=1-2 side_by_side.sbatch`, the member that has the array's own id kills every other member's SIMULATION when it finishes: 31 of 600 steps, FAILED. `scancel --signal=TERM $SLURM_JOB_ID` names the whole array there (examples/slurm/side_by_side.sbatch:178). The manual neither offers nor rules out arrays.

## Fix

None has landed.

## Test

None yet.
