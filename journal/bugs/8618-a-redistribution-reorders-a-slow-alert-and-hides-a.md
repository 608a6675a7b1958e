# 8618: A redistribution reorders a slow alert, and hides a firing

State: fixed. Harm: wrong. Found by the tester of the clients, a model.

## How it showed

An alert took 2 s a step, and the ranks redistributed before step 8. `watch` printed 0, 8, 1, 9, 2 and so on. `--on-alert` ran for step 1, which followed a fired step, and not for step 8, which followed a quiet one. 0.7.0 kept the order.

## Cause

The feed read a later leg beside any section whose poll had brought nothing for 0.5 s, so slow passed for hung. `Firings` then compared each result with whatever had come last.

## Fix

The scheduler already knows which pipelines hang. It now marks their cursors, and a coordinator's answer to a poll carries the mark. Within one run, only such a section is overtaken. A later *run* still passes an idle one, since no order is promised between runs, and a new run's alerts should not wait for the old one's backlog.

`Firings` keeps what was firing at the end of each unbroken stretch of steps, and judges a result against the step that the analysis asks for before it. If that step is unknown, whatever fires is news: a second notice is better than none. That also ends a repeated notice at each restart of an alert on every n-th step.

## Test

`test_a_later_leg_overtakes_only_an_analysis_that_the_cluster_calls_hung` and the test after it in `tests/unit/client/test_feed.py`, the table in `tests/unit/client/test_firings.py`, and the hung variant of `test_a_late_watch_tells_of_a_firing_that_an_earlier_leg_still_owes` in `tests/cluster/cli/test_notify.py`.

## Cost

A cursor and an answer each have one more boolean. A leg's results appear only once the leg before has drained, or has been stuck for 10 s, where it was 0.5 s. The dashboard reads the same feed.

## What did not work

Going by `Cursor.suspended` was rejected on reading: an analysis that hangs alone is never suspended.
