# 4125: Table fails after many redistributions

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`job.results(...).to_xarray()` on a dict's job follows a whole run with 39 redistributions, reads all 80 results, and then raises `ClusterError("the cluster no longer retains this job")`. `job.labels` fails too, and an idle client's first `job.ending`. The labels are fetched only at the end, and from the first leg (client/run_job.py:156, inherited by client/recipes/dicts.py:57). This reader is never behind, unlike the known one.

## Cause

A dict's job asked its first leg's program for labels and endings, and the cluster forgets that after 32 legs.

## Fix

Rule 3 of [one record for each job](../one-record-for-each-job.md): it asks the latest program in its chain.

## Test

`test_a_reader_follows_a_dict_through_more_legs_than_the_cluster_keeps` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
