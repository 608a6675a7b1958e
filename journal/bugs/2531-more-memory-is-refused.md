# 2531: A recipe that fits is refused once the workers have a little more memory

State: open. Harm: stops. Found while writing [`tailrace plan`](../plan.md). It was shown with the scheduler's registry, and not on real processes.

## How it showed

A time average of 160 MB, on four workers on two machines, is taken with limits from 2.0 to 3.0 GB. It is refused with 3.2 and 3.4 GB, and taken again from 3.51 GB on.
The refusal names a limit that will do, and `plan` names only one above the gap.

## Cause

The worker that compiles a recipe decides that it keeps five versions of its state if those take up to a third of all workers' memory (`kept_versions` in `campaign/recipes.py`).
It does not know what else the scheduler must reserve, nor that a lost machine may double each worker's share.

## Fix

None. The scheduler should choose the number of versions, as it does the room for captures.

## Test

One case of `test_more_memory_does_not_get_a_recipe_refused` in `tests/cluster/cli/test_plan.py` is expected to fail.
