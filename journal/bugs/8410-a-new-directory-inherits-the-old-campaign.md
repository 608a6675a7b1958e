# 8410: A new directory inherits the campaign before it

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The new directory had no value for the first 186 accepted steps, and its next restart had two candidates.

## Cause

The old campaign's recipe served those steps. The submit then counted as a replacement in mid-run, which inherits the runs.

## Fix

See [restored-recipes.md](../restored-recipes.md).

## Test

`test_a_new_directory_has_nothing_of_the_campaign_before_it_but_what_the_command_adopts` in `tests/cluster/campaign/test_restored_recipes.py`.

## Cost

See [restored-recipes.md](../restored-recipes.md).
