# 4717: A stream is cancelled although its reader reads on

State: fixed. Harm: stops. Found by the tester `leads`, a model.

## How it showed

A stream's reader that cannot reach the scheduler for 40 s is cancelled after 30 s, although it reads and confirms every step on time: about 71 of 110 steps, then `ClusterError`. Only its hold at the scheduler counts.

## Cause

Only the reader's own `Hold` at the scheduler counted as a sign of life.

## Fix

The workers' progress reports name the readers that they have just heard from, and that holds the stream too.

## Test

`test_a_reader_that_only_the_workers_hear_keeps_its_stream` in `tests/cluster/client/test_slow_readers.py`. The tester's case cuts a real link.

## Cost

Two numbers for each reader in a progress report.
