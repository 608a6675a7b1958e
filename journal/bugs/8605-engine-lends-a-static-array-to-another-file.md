# 8605: A second case gets the first one's static array, although it goes to another file

State: fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

One IO appended to two files in turn, and only the first had the static mask. The second's masses were `ok` 2 for 4.

## Cause

ADIOS2 gives a plugin `PluginName` in place of the file's name, so all files of an IO looked alike.

## Fix

The entries that the engine replaces in ADIOS2's class see ADIOS2's own engine object, whose public `Name` is the file's. Static arrays carry over only to an append to the same path, counted from the working directory at `Open`. If the name is unknown, nothing carries over. The IO's name no longer counts.

## Test

`test_a_static_array_passes_only_to_the_same_file` in `tests/cluster/engine/test_engine_outputs.py`.

## Cost

None that was measured.
