# 4305: A directory that has moved and left a link is taken for a copy

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

After `mv kept large; ln -s large kept`, a killed recorder that was run again asked for `--replace`, and 37 of 60 accepted steps then got no value.

## Cause

The cluster knows the directory by the path that it had at submit, and five places compared that as text with the new resolved path.

## Fix

`files.leads_to` asks the file system whether both are one directory.

## Test

`test_a_directory_that_has_moved_and_left_a_link_keeps_its_job` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None.

## What did not work

Nothing else was tried.
