# 4711: Engine reads a buffer after perform data write

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A code that reuses a scratch array after `PerformDataWrite`, which is ADIOS2's way to save memory, has right BP5 files, but through the engine one field arrives with the next one's values: the mean density is `ok` 500 (the temperature) for 1. Blocks of 4 MiB or more are borrowed until `EndStep`, and a plugin never hears of that call, so freed memory would be read too. It is not in the list of what the engine cannot carry (native/engine/engines.py:106). WarpX with blocks of 4.7 MB was right. The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_reads_a_buffer_after_perform_data_write.py`, as an expected failure.
