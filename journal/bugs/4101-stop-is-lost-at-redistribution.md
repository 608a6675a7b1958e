# 4101: Stop is lost at redistribution

State: open. Harm: lost. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A `steer("stop", ...)` value never reaches rank 0 if the ranks redistribute before its step's analysis is done: the job publishes `stop=True` as `ok` 1 s after the step, and `bridge.steering()` is still `{}` 79 steps later, so the run that blew up goes on. A draining pipeline never steers, although an earlier leg is the same run (worker/results/coordinator.py:60). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/stop_is_lost_at_redistribution.py`, as an expected failure.
