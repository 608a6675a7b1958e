# 1086: A new cluster on the same port loses its first steps

State: fixed. Harm: lost. Found by the tester of the schedulers' fixes.

## How it showed

As in [1082](1082-removed-file-keeps-jobs-on-fixed-port.md), but the next simulation came at once. The old workers accepted 34 to 39 steps, then read the file and erased them. 0.5.0 passed.

## Cause

A worker could serve a scheduler of another cluster until it next read the file.

## Fix

It is emptied before it joins, and never afterwards. See [1081](1081-old-worker-erases-living-cluster.md).

## Test

That of 1082. The case passes, with a right sum for all 185 steps.

## Cost

As in 1082.
