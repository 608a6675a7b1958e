# 5607: A refused lower recipe ousts a running higher job at the next redistribution

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

G6, X3, O7. No fault. A recipe of priority 1 reads 16 MB of one array. A recipe of priority 0 that reads another is rightly refused, since both would exceed the rank's `put_timeout`. The rank then redistributes, to the same blocks. The lower recipe is tried again, compiles first, and is taken on. The higher job is now refused ("Or cancel 'lower'"), in that leg and the next, and skips all 6 steps that were accepted for the lower one. With the default `put_timeout` the limit is 200 MB a rank.
It showed in 2 of 2 runs. The control, without the lower recipe, passes. With `buffer_bytes` as the limit it did not show, in one run.

## Cause

From reading: a job that goes on in the next leg has no entry in `JobRegistry.specs` until it is compiled. `JobRegistry.demand` keeps some memory for it through `idle_recipes`, but not its share of a put's time, and `Campaigns._start_next` takes recipes in the order in which they compile. The limits on boxes, listed elements and steering names look only at `specs` too. A restart should be the same.

## Fix

A recipe that was refused, or is new, now waits until those of its priority or above that had a job have been compiled (`Campaigns._could_oust`). That covers every limit, at restarts too, and lasts 30 s at most.

A relative showed on real processes. Both jobs had run, the restart had time for only one, and the lower one got it. So a recipe also waits for the higher ones wherever some rank could not copy all its fields in a put.

## Test

`test_a_refused_recipe_that_compiles_first_ousts_no_running_job` and the next in `tests/cluster/campaign/test_starting.py`, and the case `leads/refused_job_ousts_a_higher_one.py`.

## Cost

A recipe that waits is loaded later. It may skip a leg's first steps if the simulation does not wait for it.

## What did not work

Always taking recipes by priority was rejected on paper, since every lower job would pay that cost at every border.
So by reading, two jobs that ran together still race if new blocks exceed another limit of a rank, such as that on boxes. So do two recipes in their very first run. Neither was tried.
