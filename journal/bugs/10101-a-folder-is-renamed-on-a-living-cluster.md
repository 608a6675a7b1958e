# 10101: A folder that is renamed between two runs of one cluster loses states

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

A run had closed and its recorder had ended. The folder was renamed, and the next run began a moment before the command with the new name.
A rollback started afresh, although the directory had its state. With `--replace`, the steps that the new run had had analysed were dropped, or the recorder ended with 0 and saved no state.

## Cause

The refusal of [8402](8402-a-renamed-folder-starts-afresh.md) spared any job that had served a run on this cluster, even if the state that it needed lay only on disk.
The command saw that the folder had been renamed, but the scheduler heard of that only with the first save. So it took a replacement with the new path for another campaign.

## Fix

A recorder's job is refused if its directory is missing, and the restart goes back behind the states that the workers hold.
The command tells the cluster of the new name before anything else. A job's directory is an input of its compile, so a new one voids any compile that is under way, and has a refused job compiled again.

## Test

The last two tests of `tests/cluster/campaign/test_restored_recipes.py`.

## Cost

Such a rollback skips its steps until the command comes, unless its ranks wait. A save to a new path during a compile has that begin again.
