# 10100: After SIGTERM a recorder cuts captures short for good

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model. 0.8.0 had it too.

## How it showed

An allocation's workers and recorder had SIGTERM, and the next allocation's workers joined before the kill. The recorder had saved a growing capture with 31 of its 51 steps under its final name, so the next recorder passed over the whole one.
A recorder that stayed saved every later capture without its `after` steps.

## Cause

Once an analysis could get no further step from the retiring workers, the recorder cut its captures short, for the rest of the process' life. That took "all workers retire" for the run's end.

## Fix

The recorder never cuts a capture short. It writes the copy with `.unfinished` in its name, as it already did without a signal ([8003](8003-time-limit-loses-a-backlog.md)), and that copy lets it leave.

## Test

`test_the_next_recorder_saves_that_capture_whole_if_new_workers_take_the_run_over` in `tests/cluster/campaign/test_sigterm.py`.

## Cost

A capture that a time limit ends always has `.unfinished` in its name. It used to lack that if the recorder had the signal too.
