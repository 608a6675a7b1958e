# 4312: A restored list of states revives a blow-up

State: fixed. Harm: wrong. Found by the tester of the part `backup`, a model.

## How it showed

`states.json` was restored from before a rollback. The restart went on from the run that had blown up, with 20000465 for 465 and no `reason`, and the good run's two states were deleted.

## Cause

A save removed every folder that the list did not name. And nothing compared the list with `recording.json`, which still had the rollback.

## Fix

A save notes in `states.unsettled` the folders that it is about to make or drop, and only those are ever removed.

If the recording has later runs that went back over the list's steps, the recorder says so and enters them in the list (`manifest.with_lost_rollbacks`). The usual rules then hold: the restart goes on from the last good state that is listed, and its `reason` says which steps are left out. `plan` does the same in memory.

## Test

`test_a_restored_list_of_states_neither_revives_a_blow_up_nor_costs_a_state` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

The unlisted states stay, but serve again only with a list that names them. What an earlier release's killed save has left stays too. Putting back `states/` alone no longer undoes a rollback: that takes the whole directory.

## What did not work

Refusing the directory was considered, but would cost the batch job all of its results.
