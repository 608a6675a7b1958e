# 2531: A recipe that fits is refused once the workers have a little more memory

State: fixed. Harm: stops. Found while writing [`tailrace plan`](../plan.md). It was shown with the scheduler's registry, and not on real processes.

## How it showed

A time average of 160 MB, on four workers on two machines, is taken with limits from 2.0 to 3.0 GB. It is refused with 3.2 and 3.4 GB, and taken again from 3.51 GB on.
The refusal names a limit that will do, and `plan` names only one above the gap.

## Cause

The worker that compiles a recipe decides that it keeps five versions of its state if those take up to a third of all workers' memory (`kept_versions` in `campaign/recipes.py`).
It does not know what else the scheduler must reserve, nor that a lost machine may double each worker's share.

## Fix

A job that the scheduler would refuse with five versions is tried with one. If that is refused too, the refusal names the limit for five. `plan` names the least limit, at which the last job may keep one.

A recipe's later jobs may overdraw, since it keeps its reservation through losses. That does not cover going from one version to five, or the second run would take the room that the first was denied.

**What stays.** A running job gives no version back. So more memory can let an earlier job keep five, and leave too little for a later one. The same holds for captures, and `plan` names a limit above such gaps.

## Test

`test_more_memory_does_not_get_a_recipe_refused` in `tests/cluster/cli/test_plan.py` has the case. The test after it takes such a recipe through two runs on real processes.
`tests/unit/scheduler/test_sizing.py` has the number of checkpoints in a first run and a second.

## What did not work

Keeping one version whenever the reservations do not fit was rejected on paper. After a loss, even a state of eight bytes would have given up its earlier checkpoints.
