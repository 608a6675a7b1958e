# 2485: The dashboard drops the firings of a slow job that was replaced

State: fixed. Harm: wrong. Found by the tester of endings, files and the dashboard.

## How it showed

An alert was 7 s behind when its job was replaced. It then fired on the steps that it had accepted. The page and `/metrics` never counted those, and the page said that they were no longer retained.

## Cause

The reader leaves a replaced job that is silent for a second, so that one which hangs cannot hide its replacement ([2462](2462-replacement-splits-the-dashboard.md)). Nothing read the rest.

## Fix

Another thread reads on, and its firings are listed and counted. They do not turn the banner red, since later steps are known.

## Test

`test_a_firing_is_listed_although_its_slow_job_has_been_replaced` in `tests/cluster/dashboard/test_dashboard.py`.

## Cost

The plots keep their gap, because they grow only at the end.

## What did not work

Reading everything again from the gap was rejected on paper. The newer results may be gone by then, and would vanish from the plots.
