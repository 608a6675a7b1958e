# 3203: After 256 legs, tables lose rows and checkpoints are forgotten

State: fixed. Harm: lost. Found by the physicist tester.

## How it showed

Over 270 legs, a `to_xarray()` that had read every result returned only the last 256 rows, with no error. A restart from a checkpoint in the fifth leg started afresh. The recording was whole.

## Cause

The cluster remembers the last 256 runs of a campaign, and each leg counted as one. Rows and states of a run that was not listed were taken for superseded.

## Fix

Of older legs the cluster keeps each run's first, and those that still have a job or a state (`lineage.recent`). The ancestry passes over the gaps (`snapshots.predecessors`), and a table judges its rows by their whole run.

## Test

`test_a_checkpoint_at_the_end_of_a_leg_serves_a_restart_after_any_number_of_legs` in `tests/simulated/jobs/test_redistribution.py`. The table was checked by hand, on 262 legs.

## Cost

None that was measured.
