# 4825: Packed field at rest is refused

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

A packed field that started from rest was refused as never written.

## Cause

The check for the default fill value ignored that the file declared another.

## Fix

The default counts only where none is declared.

## Test

`test_packed_values_are_unpacked_and_only_the_files_fill_value_is_missing` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
