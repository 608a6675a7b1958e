# 1243: A batch job idles until its time limit if Slurm's controller is away

State: fixed. Harm: stops. Found by the operations tester.

## How it showed

The controller was stopped for 140 s as the simulation ended. The script then held its nodes idle, after a finished simulation and after a failed one. An absence of 45 s was survived.

## Cause

The script sent one `scancel` to stop its steps, ignored a failure, and waited for the steps for ever. A failed `squeue` likewise ended the script, or was read as an answer.

## Fix

`squeue` is repeated until it answers, and `scancel` for as long as it fails while the job is running.

## Test

`test_a_job_ends_although_slurms_controller_is_away_at_first` in `tests/cluster/cli/test_slurm.py` has each of the two commands fail once for each set of arguments. Both cases failed without the fix.

## Cost

None.

## What did not work

In the case, the first fix ended the job 7 s after the controller's return, but as failed: the script asked Slurm about the node of a recorder that had ended well, and counted that wait as the analysis' own. It no longer asks.

Repeating the signal until the steps have ended was rejected on paper: a second SIGTERM forces a worker out with what it holds.

Taking the exit code 0 for a good end was wrong too. `srun` gives 0 when its node is lost, so a lost recorder was no longer started again, which the test of a lost analysis node caught. The recorder's step now writes a file as it ends well.
