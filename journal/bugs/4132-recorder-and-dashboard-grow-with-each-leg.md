# 4132: Recorder and dashboard grow with each leg

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The recorder and the dashboard grow with every redistribution, without bound: 5.4 and 10.5 MB a leg for two profiles on an axis of 65,536 coordinates. After 80 legs they held 524 and 944 MB, against 93 and 78, so a day with one a minute would take 8 and 15 GB. Each leg's job is cached with its labels and never dropped, though the cluster keeps 32 (client/recipes/runs.py:66, client/run_job.py:77). 0.6.0 has no `redistribute`.

## Cause

A client cached each leg's program with its labels, and dropped none.

## Fix

It lets go of the programs that the cluster has forgotten. A reader keeps one program for each whole run, and not for each leg.

## Test

`test_a_reader_follows_a_dict_through_more_legs_than_the_cluster_keeps` in `tests/cluster/client/test_legs.py`.

A reviewer, a model, had the client keep the forgotten programs, and the test failed with 52 held where it allows 39.

## Cost

None. A client may still hold the labels of all 32 legs that the cluster keeps.
