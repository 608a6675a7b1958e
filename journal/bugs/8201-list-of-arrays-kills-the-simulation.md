# 8201: A list of arrays kills the simulation

State: fixed. Harm: stops. Found by the tester of the ranks, a model.

## How it showed

`put({"E": [ex, ey, ez]})` for one block of shape (3, 64, 64) was analysed correctly once. Then the rank died of SIGSEGV.

## Cause

The put in C is rehearsed on outlines, which are arrays without memory. The rehearsal took any list of arrays for a list of blocks, and passed the outlines to the check of `put`'s arguments. That stacked them, which reads their elements.

## Fix

Nothing checks outlines any more. A put is repeated in C only if every block was a plain view of its arguments (`PutArguments.takes_as_views`), and the rehearsal finds the blocks by indexing alone (`PutArguments.views`). That also covers a stack of blocks without axes.

## Test

`tests/cluster/bridge/test_every_argument.py`: `test_a_list_of_arrays_may_be_one_block`, and a seeded test that mixes thirteen kinds of argument from step to step, with the shortcut and without.

## Cost

A put whose arguments need converting always runs in Python.
