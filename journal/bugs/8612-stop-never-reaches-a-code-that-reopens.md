# 8612: `StopSignal` never reaches a code that reopens its output

State: fixed. Harm: lost. Found by the tester of clients and connectors, a model.

## How it showed

A code appended two steps at each opening. `stop` was true on eight steps, and no signal came.

## Cause

Each `Close` ended a run before the values of its steps were back, and the next run began with none.

## Fix

With `StopSignal`, rank 0 hands its steps over at `Close`, and stays in the run in the background until they are committed, or until the next run or its exit.
Runs that go on from each other state the same `Join.listener`. The cluster treats their steering as it does that of a run's legs: the values pass to the next run, and an analysis that still works on an earlier one may set them. The signal is sent once for all those runs.

## Test

`test_a_stop_reaches_a_program_that_has_closed_its_file_and_comes_once` and `test_a_stop_that_comes_after_the_next_run_has_begun_reaches_the_program` in `tests/cluster/engine/test_engine_outputs.py`.
The second was an expected failure, and had to be rewritten. Its later steps gave the value 0, and only the latest value counts, within one run too. Its first run also did not wait for the job.

## Cost

A run whose output is closed stays open for as long as its analyses are behind and not suspended. A process that is killed while it listens leaves an aborted run. A `Join` and a run have one more field.

## What did not work

Keeping the run open across `Close` was weighed. It would lend static arrays to other files, and leave a Python program's end unconfirmed.
The first fix had the next run wait for the listener within `FirstWait`, and listened for 30 s at most. That held the code up for its analyses' backlog, and still missed a stop that came later.
