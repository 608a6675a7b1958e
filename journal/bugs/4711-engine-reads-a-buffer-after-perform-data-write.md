# 4711: The engine reads a buffer after `PerformDataWrite`

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

A code that reuses a scratch array after `PerformDataWrite`, which is ADIOS2's way to save memory, has right BP5 files, but through the engine one field arrives with the next one's values: the mean density is `ok` 500 (the temperature) for 1. Blocks of 4 MiB or more are borrowed until `EndStep`, and a plugin never hears of that call, so freed memory would be read too. It is not in the list of what the engine cannot carry. WarpX with blocks of 4.7 MB was right. The tester `outside` found it too.

## Cause

Deferred blocks of 4 MiB were borrowed until `PerformPuts` or `EndStep`. `PerformDataWrite` gives them back too, and a plugin is not told of it.

## Fix

Every block that a job reads is copied at its `Put`. The code for borrowing is gone.

## Test

`test_a_large_buffer_may_be_reused_after_perform_data_write` in `tests/cluster/engine/test_engine_steps.py`, and the comparison with BP5 in `test_against_bp5.py`.

## Cost

A deferred `Put` now costs what a sync one does. For 48 MiB that is 7.3 ms in place of 3.9, in one run each of `benchmarks.engine.cost` on a busy machine.
