# 1629: The JSON of `watch` abridges a DataArray or a Series

State: fixed. Harm: promise. Found by the third tester of the clients.

## How it showed

Such a result came as its text, with dots in place of most numbers.

## Cause

Only NumPy's own arrays were known.

## Fix

Anything that NumPy can read is a nested list, and a DataFrame is an object of its columns.

## Test

`tests/cluster/cli/test_cli.py`.

## Cost

None that was measured.

## What did not work

The first design held.
