# 933: A standing cluster brings an abandoned run back

State: fixed. Harm: wrong. Found by the operator tester.

## How it showed

A campaign was rolled back on another cluster, and returned to its first with `--replace`. It resumed the abandoned run's state, and that run's rows came back.

## Cause

Merging two lists of runs put the cluster's last, though the directory had later ones.

## Fix

`lineage.merged_segments` keeps the directory's order, and adds only the runs that it lacks (see [310](310-abandoned-run-comes-back.md)).

## Test

`test_runs_that_only_the_directory_has_stay_the_latest` in `tests/unit/campaign/test_lineage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
