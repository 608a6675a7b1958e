# 5719: `watch --analysis u --analysis v` drops `v` for good, if a replacement's first run lacks it

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

## How it showed

A recipe has an alert for each array, and is replaced between two runs. The next run puts only `u`, and the one after it `u` and `v`, which fires. The watch goes on printing `u`, prints nothing of `v`, and never runs its command (C3). It had said only "Waiting for results of 'u'". This is a relative of 5641 and 5642.

It showed in 2 of 2 runs, and the control passes. f548b603 and b4ebbfcf fail too.
In one run each, `--analysis v` alone exited 1 at that replacement, and so did a new `watch --analysis v` while only the latest run lacked `v`.

## Cause

From reading: `_Successors._follow` (cli/watch.py) keeps the names that the replacement's latest run has, and `_added_to` adds nothing if analyses were named.

## Fix

Named analyses are taken up later as the others are. A replacement whose first run has none of the names still ends the command, with an error that says so.

## Test

`test_watch_takes_up_a_named_analysis_that_a_replacements_first_run_lacks` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.
