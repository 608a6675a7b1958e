# 5562: After one undecided restart, each later batch job starts afresh too

State: fixed. Harm: lost. Found by the tester `campaigns`, a model.

## How it showed

A run puts steps 0 to 49, a rollback 10 to 19, and 20 to 29 go unrecorded. The restart at 30 starts afresh, as documented, and closes at 40 with a checkpoint. The ordinary restart at 40 starts afresh again, "since 3 earlier runs may have led up to step 40", and hides the rows 30 to 39. So does the one at 50. That lasts until the abandoned run is passed, or the analyst adopts (G7, K4).

It showed in 2 of 2 runs. **b4ebbfcf passes**, and so does the control, which records 20 to 29.

## Cause

From reading: the orphan is the root of a new tree, so it supersedes nothing. `parents._rivalries` still takes the rollback for the old tree's latest run, and offers it and the abandoned run beside the orphan. A rollback that has reached the step would have won.

## Fix

The fix of 5121 had caused this. Once an orphan's own line has come to the step, the trees that ended before it offer no rivals. The reviewer of fault tests saw the same in seed 0 of the judged campaigns on `d0eb2e37`.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_a_restart_follows_its_only_candidate` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_the_run_after_an_undecided_restart_goes_on_from_it` in `tests/unit/campaign/test_lineage.py`.

## Cost

None.
