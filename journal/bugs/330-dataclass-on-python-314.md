# 330: From Python 3.14 on, a dataclass resets a state on every cluster

State: fixed. Harm: lost. Found by the environment's tester.

## How it showed

An unchanged scan that read a dataclass of settings started afresh in each batch job.

## Cause

An annotated class now has a function `__annotate_func__`. It was taken for one of the analyst's, and has no source text.

## Fix

It does not count, as annotations did not before.

## Test

`test_digests_are_the_same_under_every_version_of_python_and_numpy` in `tests/unit/campaign/test_identity.py`, which `.ci/run` also runs on the newest Python.

## Cost

None.

## What did not work

Nothing was tried in vain.
