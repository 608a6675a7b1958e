# 3462: Copies stay together, although a new worker has room for them

State: fixed. Harm: promise. Found by the simulator, once a change to the ranks' buffers had shifted its timing.

## How it showed

One worker was left with a backlog. Four joined: one as large on another machine, and three smaller ones. The first stayed its own standby, and the status went on saying that one worker was left. Nothing was lost.

## Cause

`arrange_for_backlog` tried placements on all workers, in which the backlog did not fit. It then fell back to the workers that had held the backlog before.

## Fix

If copies lie together, it also tries the roomiest workers alone, and takes that placement if it is safer.

## Test

Seed 1850787 in `tests/simulated/recovery/test_maintenance.py`.

## Cost

The smaller workers then get no ranks until the next epoch.
