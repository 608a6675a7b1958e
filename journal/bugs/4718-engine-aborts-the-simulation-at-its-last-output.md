# 4718: The engine kills WarpX at its last output

State: fixed. Harm: stops. Found by the tester `physicist`, a model.

## How it showed

The engine kills WarpX at its very last iteration, before the final checkpoint is written if that diagnostic is listed later (only `chk000000` was left). With `live.intervals = 35::10` the last output that WarpX adds by default, at 80, gives SIGABRT with "Interval is 10, but iteration 80 follows 75". So would a stop at 76 to 79. With a range, `40:60:10`, the end at 100 does (argument `range`). Neither is in the list of what the engine cannot carry.

## Cause

Any output that did not round up to the next step was taken for a wrong `Interval`.

## Fix

An irregular output is held, and a pause skips steps. Neither raises. See [the design](../engine-steps.md).

## Test

`test_each_regular_output_counts_once` in `tests/cluster/engine/test_engine_restarts.py`. One test asserted that iteration 10 after 0 is refused at an `Interval` of 5. That is a pause now, so the case was removed.

## Cost

A wrong `Interval` is no longer refused. One that is too short shows as skipped steps. With any other, the engine names each output that it leaves out on standard error.
