# 1652: The Slurm script does not restart a killed scheduler

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

The scheduler was killed while its node lived. The rest of that link was skipped, and about 40 accepted steps were left out of the states, since no save works without a scheduler.

## Cause

The script started the scheduler again only after the loss of its node. On a living node it did so for the recorder alone.

## Fix

A scheduler that fails after the contact file has been written starts again on its node, up to ten times. Any exit code counts, since a crash gives 1. Before that file exists a failure is final, so a wrong `INTERFACE` still ends the job.
Nothing starts again once the script has begun to stop its steps, which a file beside the contact file shows.

## Test

`test_a_chain_goes_on_after_its_recorder_its_scheduler_and_then_its_script_have_been_killed` in `tests/cluster/cli/test_slurm.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
