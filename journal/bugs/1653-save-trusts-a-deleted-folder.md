# 1653: A save trusts a folder that has been deleted

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

The states' folders were removed from a saved directory, and the job, which still held them, was saved again. `save` returned without writing them, and the next resume started afresh.

## Cause

A state that `states.json` listed counted as saved.

## Fix

Each save looks for the files of the states that the cluster still holds, and writes a state again if one is gone or its `parts.json` is damaged.

## Test

`test_a_save_writes_a_state_again_whose_files_have_gone` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

For each held state, a save reads `parts.json` and looks up one file for each worker. It does not read those files, so damage within one still shows only at a resume.

## What did not work

Nothing else was tried.
