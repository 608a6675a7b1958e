# 1404: A copy that is deleted or moved still mixes two campaigns

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

As [1244](1244-a-copy-mixes-campaigns.md), but the trial's directory was gone when the original went on.

## Cause

A job whose directory was gone was taken for that of a renamed directory.

## Fix

`recording.json` notes where the states lay when its job was last recorded. The directory counts as renamed only if the job still saves there.

## Test

`test_a_directory_and_its_copy_stay_two_campaigns_on_one_cluster` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

An optional field, `states`, in format 3.

## What did not work

Nothing else was tried.
