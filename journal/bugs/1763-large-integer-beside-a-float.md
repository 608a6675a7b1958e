# 1763: A table rounds a large integer in a tuple that also holds a float

State: fixed. Harm: wrong. Found by the third tester of the clients, as a lead.

## How it showed

`(2**60 + 1, 0.5)` came back as two floats.

## Cause

A flat tuple of numbers becomes one array.

## Fix

Such a tuple's items become fields of their own, as those of a nested one do.

## Test

The first test in `tests/unit/client/test_exact_values.py`.

## Cost

If the integer is large only on some steps, the others stay in the one array.

## What did not work

The first design held.
