# 5442: Unnamed ranks that are slow to reach the cluster pass for young ones, and a spliced run goes on (rest of 4508)

State: fixed. Harm: wrong. Found by the tester `cluster`, a model.

The code and the test below are deleted, since no rank's age or claim is weighed any more: see [Ranks belong together by a launch id](../launch-ids.md).

## How it showed

Two unnamed simulations of two ranks were started before the workers, and all four made their bridges. One rank of each was paused while the workers started, and for 6 s more. The other two formed a run. After all four had joined, it stayed `running`, and 17 and 19 further `ok` results were [1, 2], in 2 of 2 runs (S11). simulations.md and 4508's entry say that such a run is aborted, since the late processes are older than its first step. In the control the same processes make their bridges late instead, and the run is aborted.

## Cause

From reading. `Claimant.age_s` is measured once, as the bridge is made (bridge/launch.py). `Splices.watch` subtracts it from the time at which this scheduler first sees the join. So all the time in between is lost: a pause, a cut, a solver that holds the GIL, or a wait for the cluster.

## Fix

A rank gives the Unix time at which its process started, which no delay changes.

## Test

[Ranks now belong together by a launch id](../launch-ids.md).
`test_separate_processes_without_an_id_form_no_run_and_are_told_what_to_write` and `test_halves_of_two_simulations_form_no_run_and_each_is_served_once_it_is_whole` in `tests/simulated/recovery/test_launch_ids.py`.

Up to 0.7.0: `test_a_rank_that_is_slow_to_reach_the_cluster_does_not_pass_for_a_later_one` in `tests/simulated/recovery/test_splices.py`.

A reviewer, a model, had the rank measure its age only once again, and the test failed because the ranks were not refused.

## Cost

The age had been chosen so as to need no common clock. Now the line between a rival and a later simulation is off by as much as the rank's clock differs from the scheduler's.

That caused 5546, whose fix replaces the Unix time with ages that are renewed.
