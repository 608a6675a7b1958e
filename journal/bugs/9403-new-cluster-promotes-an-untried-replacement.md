# 9403: A new cluster lets an untried replacement take over

State: open. Harm: stops. Found by the tester of the fixes to campaigns, a model.

## How it showed

A mistyped recipe was submitted with `--replace` between two runs, and the cluster was then killed and replaced. The next run had no analysis. Without the new cluster, the old recipe served it.

## Cause

Both recipes come back, but nothing says that the old one has worked. So the rule of [8022](8022-a-faulty-replacement-between-runs-wins.md) finds nothing to fall back on, and ends it at once. 0.8.0 did that on any cluster.

## Fix

None was tried. The kept recipe would have to say that it has worked, and whatever wakes a dormant replacement would have to wake it too, or end it.

## Test

`test_the_old_recipe_goes_on_although_the_cluster_was_replaced_before_the_refusal` in `tests/cluster/campaign/test_refused_replacements.py` is an expected failure.
