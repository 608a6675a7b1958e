# 4101: Stop is lost at redistribution

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A `steer("stop", ...)` value never reaches rank 0 if the ranks redistribute before its step's analysis is done: the job publishes `stop=True` as `ok` 1 s after the step, and `bridge.steering()` is still `{}` 79 steps later, so the run that blew up goes on. A draining pipeline never steers, although an earlier leg is the same run (worker/results/coordinator.py:60). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Cause

A coordinator dropped the steering of every draining pipeline, so that a job could not steer a later run. A job of an earlier leg drains too.

## Fix

Rule 4 of [one record for each job](../one-record-for-each-job.md): it drops it only if the pipeline belongs to another whole run. The step of each name's latest value passes to the next leg, so a late value cannot undo a newer one.

## Test

`test_a_step_of_an_earlier_leg_still_steers` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
