# 5561: A blown-up state comes back in silence if the time step changes in an unrecorded batch job

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

The simulation always halves its time step at step 22. A run puts steps 0 to 39, and blows up at 15. The rollback puts 10 to 19, and 20 to 29 go unrecorded. The restart at 30 gives the sum 15000016, `ok`, since 0, with no `reason`. Both runs had the same times, so this is a guess (G7, K6), and a relative of 5121.

It showed in 2 of 2 runs, and on b4ebbfcf too. The control, with one time step, starts afresh and passes.

## Cause

From reading: `parents._fits` gives the abandoned run `EXACT`, and the rollback `DIFFERS`, from a pace that is carried 10 steps past its known end. The rollback was even as far as is known, so `is_time_known` holds, and the miss rules it out. Its time at the checkpoint is in fact unknown.

## Fix

A run whose known times end before the checkpoint may have gone on like any run that is known further. So it is not ruled out beside that run, unless its last time is one that the other cannot have had (`run_times.may_pass_through`). The restart then starts afresh, and names both states.

That also covers two relatives: the abandoned run's known end is before the checkpoint too, or the time step grows so much that it seemed to contradict the rollback.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). A rollback that stopped short is one, whatever its times.
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`, and `test_the_analyst_chooses_between_a_short_rollback_and_the_run_that_came_further` in `tests/cluster/campaign/test_trials.py`, and `test_a_blow_up_does_not_come_back_after_a_batch_job_that_no_cluster_saw` in `tests/cluster/campaign/test_batch_jobs.py`.

Up to 0.7.0: `test_a_rollback_may_have_changed_its_time_step_unrecorded` and the next in `tests/unit/campaign/test_lineage.py`, and the case `operator/new_time_step_revives_a_blow_up.py`.

## Cost

A return from an unnamed trial now needs `adopt` if production changed its time step after the trial's last step. It already did with one time step. The same goes for a return after a rollback that put no step, which leaves a gap until that `adopt`.

## What did not work

Never counting a miss past a run's known end was rejected on paper. A trial with another time step would then reset production.
