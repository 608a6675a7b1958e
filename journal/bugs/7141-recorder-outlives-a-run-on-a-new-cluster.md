# 7141: A recorder never ends if the simulation closes just as its cluster is replaced

State: fixed. Harm: stops. Found by the tester of a cluster's replacement, a model.

## How it showed

A cluster was killed shortly before the simulation's last step. The ranks waited in `close`, came to the new cluster and closed there. `tailrace submit --keep` went on waiting, though `--until closed` ends it once a run has closed.

## Cause

Only a run for which the recipe was compiled could end the command. The new cluster knows no earlier run of the job, and this one had ended before it was compiled.

## Fix

Once the command has followed its job to a new cluster, the present run can end it, compiled or not.

## Test

`test_a_recorder_ends_with_a_simulation_that_closes_before_the_new_cluster_has_compiled_its_recipe` in `tests/cluster/test_replacement.py`.
