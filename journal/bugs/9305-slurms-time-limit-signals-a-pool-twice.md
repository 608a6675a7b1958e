# 9305: Slurm's time limit signals a pool twice, which kills its recorders

State: fixed. Harm: lost. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

`scan.sbatch` ran into its time limit under Slurm 22.05. The job ended within 2 s. Its two members lacked the rows of their last 4 and 2 accepted steps, and had no saved state. After `scancel` nothing was missing. This is the rest of 8502.

## Cause

At a time limit Slurm sends every process SIGTERM twice, here 3 to 5 ms apart. The pool took the second for the request to end its members at once. If the two merge into one, nothing is lost, so it shows only in some runs.

## Fix

The pool follows the workers' rule: after 3 s it says what it waits for, and only from then on does another signal count. The script's SIGTERM handler also drops its exit handler, which would stop the pool.

## Test

`test_a_repeated_sigterm_ends_the_members_only_once_the_pool_has_offered_that` in `tests/cluster/pool/test_troubles.py` fails without the fix. `test_the_time_limit_loses_no_accepted_step` in `tests/cluster/pool/test_example.py` runs the script under a real Slurm. It passed its one run without the fix too.

## Cost

A second SIGTERM or Ctrl-C within 3 s of the first is ignored. The batch job stays until Slurm's `KillWait` is over.
