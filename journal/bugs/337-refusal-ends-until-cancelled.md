# 337: A refused run ends `--until cancelled`

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

A short run without the recipe's array ended the command, and the campaign's next run was not recorded.

## Cause

Any refusal was raised, whatever `--until` said.

## Fix

With `--until cancelled` a refusal is a warning (see [302](302-replace-ends-recording.md)).

## Test

`test_a_refused_run_of_another_simulation_neither_ends_the_command_nor_rolls_back` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
