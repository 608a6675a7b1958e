# 5407: On Python 3.14, a copy lacks a class' annotations, and cannot hold a `partialmethod`

State: fixed. Harm: stops. Found by the suite.

## How it showed

Two tests of the fixes of 5261 and 5267 failed on the newest Python alone.

## Cause

Cloudpickle leaves out the function that works the annotations out. A `partialmethod` can no longer be made without its function, as its default pickle does.

## Fix

The copy takes the annotations themselves, and makes a `partialmethod` with its function.

## Test

The edits of an annotation and of a partial special method in `tests/unit/campaign/test_identity.py`, which `.ci/run` also runs on the newest Python.

## Cost

None.
