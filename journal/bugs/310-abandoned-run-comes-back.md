# 310: One kill brings an abandoned run back

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

After a blow-up the campaign went back to step 10. That batch job was killed after the simulation's checkpoint for step 30, and before the recorder had saved it. The restart at 30 took up the blown-up run's state, and showed its rows as `ok`.

## Cause

A restart chose the run that it came from by who had a state for the step, or had come furthest. What is known of a killed run always lags behind the truth, so the abandoned run won.

## Fix

`protocol/state/lineage.py` has one rule: a restart goes on in the ancestry of the latest run. What a rollback superseded stays superseded. The analysis then leaves out steps and says so.

There are two exceptions. A run whose times show that it began at the wrong step drops out. And a run that counted from 0 may have forgotten `first_step`, so the ancestry before it remains a candidate, unless a later run has passed it over.

To make that work, history is written down:

- The scheduler notes a run as it forms, before the recipe is compiled. Such a run is `unserved`, and is linked to its predecessor once a directory's history is at hand.
- The root worker reports the run's last two checkpoints and a few of its times (`Clock`), whether or not an analysis has state.
- A save writes a new run to `states.json` before it writes any state. That is format 3.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`, and `test_a_blow_up_does_not_come_back_after_a_batch_job_that_no_cluster_saw` in `tests/cluster/campaign/test_batch_jobs.py`.

Up to 0.7.0: `tests/unit/campaign/test_lineage.py`, and `test_a_directory_of_each_release_opens_whole_and_goes_on` in `tests/cluster/campaign/test_batch_jobs.py`, whose samples each release wrote.
One case of `test_a_run_takes_the_furthest_state_of_its_own_history` had asserted this bug as right, and now expects the rollback to hold.

## Cost

A user who rolls back, changes their mind, and restarts from the abandoned run's later checkpoint gets a state that leaves out the steps between. Nothing tells that from this bug.
The root's progress report grows by up to two steps and four times.

## What did not work

- Noting a run early first let the scheduler prune states by that provisional link. The pruning removed the very states whose times had decided the link, so the final choice differed and found nothing. An existing test caught it. An unserved run now prunes nothing.
- Going back to the abandoned run if the rollback is known to have closed before the step was rejected on paper: a batch job without a recorder may lie between.
