# 215: `map_blocks` sees later changes to a container

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

A loop changed one dict and passed it to `map_blocks` by keyword. Every analysis had the last threshold.

## Cause

Of the constants in a Dask graph, only arrays and objects with an analyst's code were copied. Tuples counted as plain values,
whatever they held.

## Fix

Everything that can change is copied, including containers within a tuple or a `partial`.

## Test

`test_a_container_keeps_its_contents` in `tests/unit/graph/test_freezing.py`.

## Cost

None that was measured.

## What did not work

The first design held.
