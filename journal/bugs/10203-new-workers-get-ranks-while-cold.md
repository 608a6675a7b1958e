# 10203: New workers get ranks before they have loaded the jobs

State: open. Harm: stops. Found by the lead's run at the full width.

## How it showed

With [batches](../batches.md), a rack of 64 new workers joined in one epoch. But the alert then waited 5.7 and 5.4 s in two runs, where the same rack's return from a cut cost 0.7 s.
In both runs, one or two machines with much stolen time were benched meanwhile, and that took three or four more epochs. A third run had one epoch and no eviction, and the alert still waited 4.9 s.

## Cause

A new worker starts its executors and its translator only once it has a placement, and that placement already gives it ranks. The new machines had three cores for eight workers, and were 80 to 90% busy for about 4 s, where 35% is usual.

On one busy machine with 32 ranks, a newcomer took about 0.15 s of CPU time in its store, 0.1 s in its executors and 0.1 s in its translator. The figures above suggest about 1 s at the full width. We did not find the rest. It is not the jobs' documents, which take 2 ms to open for 4,096 ranks.

## Fix

None was built. A worker instantiates a program for its own ranks, so it cannot load one before it has a placement. Letting it serve for one epoch without ranks would therefore warm nothing.
It could start its engines and load LLVM while it waits for its batch. That covers less than half of what we measured, so a profile at the full width should come first.

## Test

`test_a_rack_that_joins_delays_the_alert_no_more_than_its_loss_would` in `tests/simulated/recovery/test_batches.py` is an expected failure. The simulator only assumes that a first install is slow, so a fix must also be timed on real machines.
