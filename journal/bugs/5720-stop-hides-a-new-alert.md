# 5720: `watch --on-alert` exits 0 without a new analysis' alert, if the cluster is stopped soon after a short run

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

## How it showed

One run puts `u`, and its restart five steps of `u` and `v`, which fires. `tailrace stop` follows once the watch has printed the last step of `u`. The watch exits 0, and its command has not run (C3). The cost of 5642 says only that such results come late. The run and the stop must fall between two polls, as when a restart blows up at once.

It showed in 2 of 2 runs, and the control passes. f548b603 fails too.

## Cause

From reading: `merged` asks for new streams only every `MORE_S`, even if a result has come from a run that the watch has not looked at.

## Fix

A run's first result makes `watch` look for new analyses at once. A stop can still come before any stream has read a result, as it always could.

## Test

`watch` now reads [one feed](../one-feed.md).
`test_it_does_so_though_the_cluster_is_stopped_right_after_that_run` in `tests/cluster/client/test_runs_and_outages.py`.

Up to 0.7.0: `test_an_item_can_bring_further_streams_before_the_next_poll` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.
