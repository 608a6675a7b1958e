# 1648: The states of edited analyses take the others' room

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

One of two analyses was edited for each of 52 batch jobs. The other kept 23 of its 156 checkpoints, where the default is 100.

## Cause

An edit deletes nothing, so the last two states of every former definition stay for good. They also counted towards the room, until they alone filled it.

## Fix

The last states of an analysis that is no longer being saved neither count nor go, like the states from before a forgotten `first_step`.

## Test

`test_the_last_states_of_edited_analyses_take_no_room_from_the_others` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

The directory can exceed `--keep-states` by the last states of each former definition.

## What did not work

Thinning those states out too was rejected on paper, since undoing an edit must bring its state back.
