# 3081: After a restart under load, a lower recipe skips the first steps

State: fixed. Harm: lost. Found by `benchmarks.scale.bridges`.

## How it showed

2,048 ranks restarted on a busy machine, with an alert at priority 1 and nine other recipes. All ranks called `wait_for_analysis`. In two of two runs some of the nine, a `time_average` among them, skipped the first step or two.

## Cause

Once the alert had its first offer, `wait_for_analysis` waited 2 s more for lower recipes. That was meant to keep a recipe that hangs from holding the simulation up.
But it also limited the cluster's own work of compiling, loading and bringing states back, which grows with the ranks and the load.

## Fix

`wait_for_analysis` waits for a recipe for as long as that waits only for the cluster (`Campaigns._is_on_its_way`), within the 30 s that the highest priority gets.
The 2 s remain for what may never end: compiling a recipe that has no past, a backlog from the run before, and memory that another job holds.
No offer waits, so the alert gets every step that is put meanwhile.

## Test

The three `test_after_a_restart_...` in `tests/simulated/jobs/test_late_recipes.py`.

## What was rejected on paper

| Option | Why not |
|---|---|
| Wait for every recipe, and delete the 2 s. | A slow PCA's backlog, or a new recipe that hangs, would delay the alert's run by 30 s or more. |
| Wait as long again as the alert took. | An alert has no state to bring back, so its time says little about the others'. |
| Wait only for recipes with a state. | One without a state would still lose a row at each restart. |

## Cost

A recipe that has served before and now hangs as it is compiled, say on a stalled file system, holds `wait_for_analysis` for 30 s at each restart, or until its timeout.
