# 9215: A directory that the workers have not mounted passes for an empty one

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The campaign started afresh, and its `reason` said that it had no state.

## Cause

That of [8402](8402-a-renamed-folder-starts-afresh.md): a missing directory was read as an empty one.

## Fix

The job is refused for that run, and the reason names the directory. It is not tried again when the mount comes, so repeat the command.

## Test

`test_a_job_whose_directory_is_gone_is_refused_and_does_not_start_afresh` in `tests/cluster/campaign/test_restored_recipes.py`. The tester's script demands a job, so it no longer reaches a verdict.

## Cost

The job's analyses without state are refused with it.
