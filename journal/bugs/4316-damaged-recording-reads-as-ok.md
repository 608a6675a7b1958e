# 4316: A damaged recording reads as ok

State: fixed. Harm: wrong. Found by the tester of the part `operator`, a model.

## How it showed

One flipped bit came back as -1.26297 for -1.25907, and a purged chunk as NaN, both `ok`.

## Cause

Recordings had no checksums.

## Fix

[Checked recordings](../checked-recordings.md).

## Test

`test_a_damaged_file_is_named_and_gives_no_value_and_the_recording_goes_on` and `test_damage_amid_a_large_variable_raises_where_it_is_read` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

A new format. See that entry.

## What did not work

That entry lists the other designs.
