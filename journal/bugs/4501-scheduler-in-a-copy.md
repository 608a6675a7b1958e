# 4501: A scheduler in a copy of the folder takes the cluster

State: fixed. Harm: lost. Found by the tester `backup`, a model.

## How it showed

While a stand-in led, a scheduler in a copy of the job's folder took all workers, and its `tailrace stop` ended them.

## Cause

It claimed the cluster in the copy's log, which stopped nobody, and then summoned the workers that this log named.

## Fix

A claim in a copy begins an empty cluster with a token of its own. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/unit/scheduler/test_leadership_log.py`

## Cost

On a machine that mounts the folder under another name only, a scheduler no longer takes over from a living stand-in.
