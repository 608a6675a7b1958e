# 10203: New workers get ranks before they have loaded the jobs

State: open. Harm: stops. Found by the lead's run at the full width.

## How it showed

With [batches](../batches.md), a rack of 64 new workers joined in one epoch. But the alert then waited 5.7 and 5.4 s in two runs, where the same rack's return from a cut cost 0.7 s.
In both runs, one or two machines with much stolen time were benched meanwhile, and that took three or four more epochs. A third run had one epoch and no eviction, and the alert still waited 4.9 s.

## Cause

A new worker starts its executors and its translator only once it has a placement, and that placement already gives it ranks. The new machines had three cores for eight workers, and were 80 to 90% busy for about 4 s, where 35% is usual.

We repeated that on one busy machine, with eight newcomers on three cores and 66 ranks. The alert waited about 0.9 s. The newcomers took 4 CPU seconds in all: 1.5 in their stores, 0.9 in their translators, 0.8 in their executors and 0.6 in a stand-in.
A calm step cost about three times as much CPU time on the separate machines, so those figures roughly account for their 4 s. A profile of one new store had no hot spot.
The width is not the cause. With 2,048 ranks a newcomer's executors took 0.06 s to load, and the jobs' documents take 2 ms to open for 4,096.

## Fix

None has worked.

- **One epoch without ranks first,** in which newcomers start and load their executors. [A rough patch](../join-without-ranks-first.patch) delayed the alert by 0.58 and 0.87 s, against 0.96 and 0.89 s without it, and its second epoch by 0.3 to 0.4 s more.
  So most of the delay came with the first epoch, although nobody waited for the newcomers' executors. Their stores are in the relay tree even without ranks. But the old workers and the ranks shared one core, and we had no control for that.
- **Forking executors and loading LLVM beforehand** was not built. We estimate that it covers a quarter of the CPU time, and the alert needs no LLVM.

The next thing to try is a first epoch on the bench, which is outside every tree. It should be timed at the full width, beside an epoch that changes nothing.

## Test

`test_a_rack_that_joins_delays_the_alert_no_more_than_its_loss_would` in `tests/simulated/recovery/test_batches.py` is an expected failure. The simulator only assumes that a first install is slow, so a fix must also be timed on real machines.
