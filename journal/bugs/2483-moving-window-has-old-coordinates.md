# 2483: A moving window keeps its first coordinates

State: fixed. Harm: wrong. Found by the tester of endings, files and the dashboard.

## How it showed

In a replay of FBPIC 0.27's output, an alert put the laser's peak at z = 14 µm when it was at 32 µm.

## Cause

A run has one set of coordinates, and the replay took the first iteration's.

## Fix

An axis whose offset or spacing differs between iterations keeps its name, and has no coordinates.

## Test

The openPMD cases in `tests/cluster/cli/test_replay.py` have a moving window.

## Cost

`sel` and `coords` do not work on that axis. A place there must be worked out from its index.
