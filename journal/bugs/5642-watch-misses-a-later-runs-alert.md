# 5642: `watch --on-alert` silently misses an alert that a recipe has only from a later run on

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A recipe has an alert for each array. One run puts `u`, and its restart on the same cluster `u` and `v`. The alert of `v` fires at step 7. A `tailrace watch` without `--analysis` goes on printing `u`, prints no result of `v`, and never runs its command (C3).

It showed in 3 of 3 runs. The control, with both arrays in both runs, passes.

## Cause

From reading: `print_results` (cli/watch.py) takes the analyses once, from the latest run as it starts. `_Successors` adds streams only for a replacement.

## Fix

The poll that looks for replacements also looks for new analyses, in every run since the one that `watch` began with. So a run that lies wholly between two polls counts too.

## Test

`test_watch_takes_up_the_alert_that_a_later_run_adds` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

If a run has only new analyses, their first results can be printed up to 4 s late. The first form of this fix caused 5718, and left 5719 and 5720.
