# 8031: The balance moves ranks off workers that are as good as the others

State: fixed. Harm: promise. Found by the reader of the journal, a model.

## How it showed

In floods on separate machines, ranks [left equal workers](../stragglers.md) and came back. With 4,096 ranks on four shared cores, one of eight lost its share since a first step had taken it 9.5 s, and the others 1.2 s. Each move ends an epoch, and delayed the alert by up to 2.8 s.

## Cause

A worker that is slow for two steps and 8 s loses work, and one that lost its core for that long looks like a starved machine. The floods kept no timings, so their causes are not proved.

## Fix

Ranks now move only off a worker whose own time leaves a stage no headroom, so that it causes skips. [The move that only brought results forward](../slow-machines.md) is gone.
A single slow step has moved nothing since [6980](6980-one-slow-step-moves-work-for-ever.md). A worker that cannot keep up for two steps and 8 s, at half its peers' speed, still loses work, as the manual promises. The floods were not repeated.

## Test

`test_a_slow_worker_is_relieved_only_once_it_causes_skips` in `tests/simulated/placement/test_capacity.py`.

## Cost

A slow worker that keeps up delays results by up to 80% of the time between steps.
