# 4125: Table fails after many redistributions

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`job.results(...).to_xarray()` on a dict's job follows a whole run with 39 redistributions, reads all 80 results, and then raises `ClusterError("the cluster no longer retains this job")`. `job.labels` fails too, and an idle client's first `job.ending`. The labels are fetched only at the end, and from the first leg (client/run_job.py:156, inherited by client/recipes/dicts.py:57). This reader is never behind, unlike the known one.

## Fix

None has landed.

## Test

`tests/known/cases/clients/table_fails_after_many_redistributions.py`, as an expected failure.
