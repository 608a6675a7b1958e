# 10450: A paused watcher tells of a stall or a lost cluster

State: fixed. Harm: promise. The tester of the clients, a model, found it by reading.

## How it showed

It showed only in a unit test. `--notify` is paused while it asks for the status, and goes on a minute later. It sends `stalled` and `blind` for a sound run if the answer had come, and `cluster-lost` if the request timed out in the pause.

## Cause

A status was dated when it was read, and a cluster's silence was counted from its last answer. So the watcher's own pause counted against the run.

## Fix

A wait begins at the end of the look that first shows it, and is judged at the start of a later look.

## Test

`test_a_watcher_that_is_paused_amid_a_look_tells_of_no_trouble` in `tests/unit/client/test_notices.py`.
[The auditor](../testers/0.9-auditor.md) added `test_a_clusters_silence_counts_from_the_first_look_that_fails` there, and `test_time_counts_against_a_run_unless_it_passes_amid_one_look` in `test_firings.py`.

## Cost

The 10 s of `cluster-lost` count from the first look that fails, so by reading the notice comes up to 3 s later.

## A lead that is no bug

A `watch` that starts during a firing tells of it once, at its first new step. That was left as it is. The firing may have begun while no watcher ran, and the run is still sick.
