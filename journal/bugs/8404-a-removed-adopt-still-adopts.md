# 8404: An `--adopt` that was removed still adopts

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

The restart was repeated without the option, and its value again had the other campaign's steps.

## Cause

The command went on with the restored recipe if its adoptions were a subset of that one's.

## Fix

See [restored-recipes.md](../restored-recipes.md).

## Test

`test_a_new_directory_has_nothing_of_the_campaign_before_it_but_what_the_command_adopts` in `tests/cluster/campaign/test_restored_recipes.py`.

## Cost

See [restored-recipes.md](../restored-recipes.md).
