# 8402: A campaign whose folder was renamed starts afresh

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The simulation connected before the recorder, and every value lacked the first batch job's steps.

## Cause

The restored recipe served the new start at once, with its old path. It took the missing directory for an empty one.

## Fix

Such a recipe is dormant until its command comes. A job with a state is refused if its directory had runs, and the workers find none there. See [restored-recipes.md](../restored-recipes.md).

## Test

The first test in `tests/cluster/campaign/test_restored_recipes.py`, and `test_a_job_whose_directory_is_gone_is_refused_and_does_not_start_afresh`.

## Cost

See [restored-recipes.md](../restored-recipes.md).
