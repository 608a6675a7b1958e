# 9403: A new cluster lets an untried replacement take over

State: fixed. Harm: stops. Found by the tester of the fixes to campaigns, a model.

## How it showed

A mistyped recipe was submitted with `--replace` between two runs, and the cluster was then killed and replaced. The next run had no analysis. Without the new cluster, the old recipe served it.

## Cause

Both recipes come back, but nothing said that the old one had worked. So the rule of [8022](8022-a-faulty-replacement-between-runs-wins.md) found nothing to fall back on, and ended it at once. 0.8.0 did that on any cluster.

## Fix

A proposal that comes back from the cluster before stays a proposal. Nothing further has to be kept: it would have taken over there if the old recipe had not worked.
Whatever wakes a dormant proposal wakes the old recipe with it. A new submit still beats both.

## Test

The last two tests of `tests/cluster/campaign/test_refused_replacements.py`. The first was an expected failure, and had to be rewritten: it took the refused replacement's line of the status for the job's. It now demands an accepted step too.
