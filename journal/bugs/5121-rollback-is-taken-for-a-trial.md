# 5121: A blown-up state comes back in silence after one unrecorded batch job

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

A run put steps 0 to 39 and blew up at 15. The simulation went back to 10, and that batch job closed after step 19. The next, 20 to 29, had no cluster. The restart at 30 then gave `ok` 15,000,465, with `since` 0 and no `reason`. The rollback's good rows were hidden, and the blown-up ones came back (K3, K4, K6: it "never guesses").
The last release gives 220 and says which steps it leaves out. The control records 20 to 29, and gets 465.

## Cause

It is new with the fix of 4218. `parents.candidates` takes every run with a known end before the restart's step for a trial, and follows the run that it had superseded. By the code, that run need not even have a checkpoint there, so any steps between a rollback's close and the next restart do it.

The calls are the same as those of a trial, so no choice is right for both. But this one is a guess, and nothing says so. The restart could start afresh and name both states to adopt, as it does for any two candidates. At the least each value should say which run it follows, and name the other state.

## Fix

The two runs are [rivals](../parent-runs.md#a-trial-or-a-rollback). The restart starts afresh, and names both states to adopt.
The finder's script looks up row 19 for its message, which is now hidden as after any undecided restart.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). A rollback that stopped short is one, whatever its times.
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`, and `test_the_analyst_chooses_between_a_short_rollback_and_the_run_that_came_further` in `tests/cluster/campaign/test_trials.py`, and `test_a_blow_up_does_not_come_back_after_a_batch_job_that_no_cluster_saw` in `tests/cluster/campaign/test_batch_jobs.py`.

Up to 0.7.0: `test_a_trial_cannot_be_told_from_a_rollback_that_went_on_unrecorded` and the tests after it in `tests/unit/campaign/test_lineage.py`, and the first test of `tests/cluster/campaign/test_trials.py`.

A reviewer, a model, took out the rivals and offered the superseded run again: the first test's 8 forms then followed the abandoned run, and the cluster test's 4 were offered no state to adopt.
