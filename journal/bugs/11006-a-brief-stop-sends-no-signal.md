# 11006: A `stop` that is true on one step sends no `StopSignal` if its analysis is behind

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

An analysis was 1 s behind a program on the ADIOS2 engine, and `stop` was true on step 20 alone. That result was published, but in about a quarter of the runs no signal was sent. No release had `StopSignal`.

## Cause

The latest steering value wins. A coordinator reported only the last of the steps that it committed at once, and the scheduler kept only the last of its values. It also dropped the value of a job that was behind another.

## Fix

The engine promises to act on the first true value, and hears nothing else. So in its runs a true value is never replaced, at the coordinator or in the run state, and it counts even if a later step's false one came first. A value that is given by hand follows the same rule.

A simulation that calls `bridge.steering()` still gets the latest value, as the manual says. There `stop` is a name like any other.

## Tests

`tests/unit/worker/test_steering_values.py` shows the coordinator's part, and `test_a_true_stop_of_any_step_stays_in_a_run_of_the_engine` in `tests/unit/scheduler/test_scheduler.py` the scheduler's.
`test_a_stop_that_is_true_on_one_step_of_a_backlog_reaches_the_program` in `tests/cluster/engine/test_engine_outputs.py` has real processes. Without the fix it failed in one run of three.

## Cost

In a run of the engine, a true `stop` cannot be taken back. That was so already once rank 0 had heard it.
