# 7020: A scheduler that is being stopped warns that a worker has lost a link

State: fixed. Harm: promise. Found by `benchmarks.scan`.

## How it showed

About one member of a pool in ten ended with "the epoch ends, because worker ... has lost a link" in the pool's log, although nothing was wrong.

## Cause

One worker obeyed the stop before the other, which reported the closed link. The scheduler took that for a fault.

## Fix

A scheduler that is stopping ignores such reports.

## Test

It has none of its own. The benchmark's log shows it.
