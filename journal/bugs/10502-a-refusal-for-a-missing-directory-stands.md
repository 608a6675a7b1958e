# 10502: A refusal for a missing directory stands when the directory is back

State: fixed. Harm: stops. Found by the tester of the fixes for saved data, a model. It came with the fix of [10101](10101-a-folder-is-renamed-on-a-living-cluster.md), and was in no release.

## How it showed

A rollback began while the directory was away, and the job was refused. The directory was put back, as the refusal advised, and the command was run. The recorder ended with the old refusal, and the run had no analysis.

## Cause

A refused job was compiled again only if its directory's path had changed.

## Fix

A recorder that takes up a refused job reports its directory at once. That, or any save there, has a job compiled again that was refused for the lack of it.

## Test

The case "put back" of `test_a_rollback_waits_for_the_command_that_names_its_renamed_directory` in `tests/cluster/campaign/test_restored_recipes.py`. The tester's script showed the bug before the fix, and passes with it.
