# 4522: One member of a Slurm array ends the others

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under `sbatch --array=1-2 side_by_side.sbatch`, the member that has the array's own id kills every other member's SIMULATION when it finishes: 31 of 600 steps, FAILED. `scancel --signal=TERM $SLURM_JOB_ID` names the whole array there (examples/slurm/side_by_side.sbatch:178). The manual neither offers nor rules out arrays.

The member that has the array's own id names itself as `ID_INDEX` in each of Slurm's commands.

## Test

`test_the_member_that_has_an_arrays_own_id_ends_no_other` in `tests/cluster/cli/test_slurm.py`.

## Cost

None.
