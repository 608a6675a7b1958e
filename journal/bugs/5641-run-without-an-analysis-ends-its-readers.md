# 5641: `watch` ends, and tables raise KeyError, at a run that lacks one of a recipe's analyses

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

A recipe has an alert for each array. One run puts `u` and `v`, and its restart on the same cluster only `u`. `tailrace watch --on-alert` exits 1 with "job 'edge' has no analysis 'v'", so its command never runs for the alert of `u`. `job.results("v").to_xarray()` raises `KeyError` (C3, K10).

It showed in 3 of 3 runs. The control, with both arrays in both runs, passes. In one more run the first run lacked `v`: a new table and a new `watch` then failed too, although the present run had `v`. The recorder and `open_results` were not affected. Nor is a leg, in which the analysis is `failed`.

## Cause

`ChainResults._resolve` (client/recipes/results.py) asks a program for an analysis that it lacks. Tables and `watch._past_refusals` pass over only `JobRefused`.

## Fix

A reader passes over a program that lacks its analysis, as it does over a run in which the job had no program. It still raises for a name that no run has had, which is probably misspelt.

## Test

`test_readers_pass_over_a_run_that_lacks_their_analysis` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.
