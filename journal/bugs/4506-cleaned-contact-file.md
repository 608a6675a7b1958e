# 4506: A removed contact file erases a living cluster

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed

A cleaner removed the file. The scheduler that was then started ended the living one, with all jobs and results.

## Cause

A missing file was taken as the wish for an empty cluster.

## Fix

The leader puts the file back, and a new scheduler waits for that. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/cluster/test_succession.py` and `tests/unit/scheduler/test_leadership_log.py`

## Cost

Emptying a cluster now takes `tailrace stop` first. A scheduler starts 6 s later if the file is gone and its leader is paused.
