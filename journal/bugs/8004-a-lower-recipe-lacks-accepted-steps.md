# 8004: After an orderly SIGTERM, a lower recipe lacks accepted steps

State: fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

A kept sum ran beside an alert of a higher priority, and the cluster was replaced under the running simulation. The sum began up to 50 steps after the alert. Those steps were `accepted`, and the sum had no result for them.

## Cause

For ranks that have outlived a cluster, the run's first step was wherever they stood when a recipe was compiled. So each recipe had its own, and owed nothing before it.

## Fix

The run begins at the first step for which any job owes a result. A later recipe reports the steps since then as `skipped`, as in any other run. That also holds if it misses the whole first leg.

## Test

`test_a_lower_recipe_that_is_late_on_the_new_cluster_skips_the_steps_that_a_higher_one_gets` in `tests/cluster/test_replacement.py`. The judge of `tests.promises.mixed.combined` no longer excuses those steps.

## Cost

None. The state still lacks the skipped steps, since a lower priority holds no higher one back.
