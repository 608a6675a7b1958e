# 945: Two schedulers race for one contact file

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

Two replacements for a silent scheduler started seconds apart, and both lived on.

## Cause

Nothing was checked between the probe of the predecessor and the write of the file.

## Fix

The last to write stays, and the other exits within about 2 s. See [110](110-slow-clock-scheduler.md).

## Test

The last test in `tests/cluster/test_succession.py`. The case passes.

## Cost

None measured.

## What did not work

A lock was not built. Many shared file systems have none, and one that a paused scheduler holds would block its successor.
