# 1363: `apply` raises `RecursionError` for objects that are linked by sets

State: fixed. Harm: stops. Found by the tester of the fixes to analysts' code. The second fix of [813](813-changed-module-setting-is-ignored.md) caused it, so no release has it.

## How it showed

A helper's cells each had a set of their neighbours.

## Cause

Each member of a set got a fingerprint of its own, which knew nothing of the objects that had been seen.

## Fix

It now skips those, and a set within two others counts only by its size. The case passes.

## Test

`linked_by_sets` in `tests/cluster/own_code/cases.py`.

## Cost

A change that lies only that deep, and keeps the size, is missed.

## What did not work

Nothing else was tried.
