# 4313: A truncated shard reads as NaN, and then spoils its store

State: fixed. Harm: wrong. Found by the tester of the part `backup`, a model.

## How it showed

The rows beyond the end of a truncated shard read as `ok` and NaN. The next recorder padded the file with zeros, and reading the variable then raised a bare Zstd error.

## Cause

Nothing compared a shard's index with its size.

## Fix

[Checked recordings](../checked-recordings.md). A shard's index is also compared with its size, in every format. A recorder makes the entries of lost rows undecodable, and pads nothing.

## Test

`test_a_truncated_shard_keeps_its_whole_rows_and_the_cluster_can_supply_the_others` and `test_a_truncated_shard_of_an_earlier_format_is_named_too` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

A new format. See that entry.

## What did not work

That entry lists the other designs.
