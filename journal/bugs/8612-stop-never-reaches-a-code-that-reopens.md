# 8612: `StopSignal` never reaches a code that reopens its output

State: partly fixed. Harm: lost. Found by the tester of clients and connectors, a model.

## How it showed

A code appended two steps at each opening. `stop` was true on eight steps, and no signal came.

## Cause

Each `Close` ended a run before the values of its steps were back, and the next run began with none.

## Fix

With `StopSignal`, rank 0 hands its steps over at `Close`, and stays in the run in the background until they are committed. The process' next run waits for that within `FirstWait`, and its exit does not wait. The signal is sent once for runs that go on from each other.

## Test

`test_a_stop_reaches_a_program_that_has_closed_its_file_and_comes_once` in `tests/cluster/engine/test_engine_outputs.py`. `test_a_stop_that_comes_after_the_next_run_has_begun_reaches_the_program` shows what is left, and is expected to fail.

## Cost

With `StopSignal`, a reopened output waits for the analyses' backlog, within `FirstWait`. A stop is still missed if its analysis is over 30 s behind at `Close`, or if `FirstWait` runs out first. A process that is killed while it listens leaves an aborted run.

## What did not work

Keeping the run open across `Close` was weighed. It would lend static arrays to other files, and leave a Python program's end unconfirmed. Only the scheduler could carry a late value into the next run, which would cure the rest.
