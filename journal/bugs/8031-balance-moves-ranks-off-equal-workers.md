# 8031: The balance moves ranks off workers that are as good as the others

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

In floods on separate machines, ranks [left equal workers](../stragglers.md) and came back. With 4,096 ranks on four shared cores, one of eight lost its share since a first step had taken it 9.5 s, and the others 1.2 s. Each move ends an epoch, and delayed the alert by up to 2.8 s.

## Cause

A worker that is slow for two steps and 8 s loses work, and one that lost its core for that long looks like a starved machine. The floods kept no timings, so their causes are not proved.

## Fix

Two other causes were mended before 0.8.0. None was tried for this one.

## Test

None. The simulator's model of the gauges can only report a worker as slow for 8 s, and a move is then what the manual promises. So that test was dropped.
