# 9004: A pool serves no member on the newest Pythons

State: fixed. Harm: stops. Found by CI, once it ran the notifications on conda's Python 3.15.

## How it showed

A pool's workers raised `AssertionError` whenever they started a process, so no member got a step. The code was that of 0.8.0.

## Cause

A pool's worker makes its own fork server, and newer Pythons demand a key for that.

## Fix

It gives the server a key, as `multiprocessing` does.

## Test

The pools' tests in `tests/cluster/cli/test_notify.py`, on the newest Python.

## Cost

None.
