# 8008: Naming a parent that the directory never saw costs the state

State: fixed. Harm: lost. Found by the tester of stated parents, a model.

## How it showed

One batch job of a chain had no recorder. The next started afresh if it passed `follows`, and went on with a gap if it did not.

## Cause

An id that was not known left the restart without any candidate.

## Fix

It now has the candidates that it would have without `follows`, and the time may veto them as usual. The value names the gap.

One case stays refused. If a candidate has itself put the step before the restart, then its state has no gap to name, and yet the simulation has said that another run wrote the checkpoint. Going on would give another run's steps as `ok`. The `reason` says how to go on.

## Test

`test_naming_a_run_that_nobody_saw_costs_no_earlier_state` in `tests/unit/campaign/test_parents.py`, and `test_a_restart_that_names_a_batch_job_which_no_cluster_saw_goes_on_and_names_the_gap` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None.
