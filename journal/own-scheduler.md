# A scheduler that sees no task

## Problem

DEISA (Gueroudji, Bigot, Raffin and Ross, SC23 workshops) makes a rank's chunk an external task inside Dask's scheduler.
Measured before this project began, that scheduler needs 2.2 s for a step of 4,096 chunks with hand-fused tasks and 12.4 s
with ordinary array code, on 32,000 and 129,000 messages. The step lasts 5 s. It also cannot recover pushed data, and its
workers stop with it.

## Options

| Option | Outcome |
|---|---|
| External tasks in Dask's scheduler | Set aside on the figures above. Dask stays as the graph language. |
| Every worker reports to our scheduler | Not built: 256 reports a step, before heartbeats. |
| A tree of workers that merges reports | Chosen. 7 to 9 messages a step from 64 to 16,384 ranks. |
| The same, with two workers at each node | Not built. A faulty worker holds up commits until it is evicted in any case. |
| A helper process on each simulation node | Not built. The batch system kills it with the ranks, so it is no second copy, and it adds a hop. |

## What keeps it flat

- **Snapshots, not events.** The ledger goes down whole and the tally comes up whole. Nothing needs an acknowledgement or
  a resend, and a restarted scheduler takes the newest ledger that any worker has.
- **A tally goes up only when it is news.** Minima change when the last rank arrives and maxima when the first does, so
  each field changes about once a step however many ranks there are. The stall and the slowest rank's position change all
  the time, so they ride along with other messages.
- **The tree's root is rank 0's primary.** Every derivative needs rank 0's time. Through the scheduler it would climb the
  tree and come down again, and as a task's value it would take a link from one worker to all the others. From the root it
  only goes down.
- **Results are pulled from workers.** A reader has one open question, so one that never reads costs nothing.

## What would break first beyond 16,384 ranks

An epoch change, not a step. In the simulator 1,024 workers and 16,384 ranks ran correctly in 48 GB, which is about 45 MB
a worker, because every store decodes every job whole. On real processes, one failover with 256 workers moved 18 MB
through the scheduler, as each report and each install carries the whole placement. Both grow with workers times ranks:
at 65,536 ranks and 4,096 workers that is some 4 GB a failover, which no longer fits in 2 s. Sending the placement down the
tree, and reporting only its epoch, would be the cure. Next comes the scheduler's one descriptor for each joining rank.

## Bytes that grew on separate machines

At 4,096 ranks the scheduler counted under 1 kB a step on one machine, and 3 to 5 kB on separate ones, with the same number of
messages. We suspected the measurement. Counting by message type showed that ledgers and tallies were flat, at 1.3 kB for 256 ranks and
1.5 kB for 4,096. But a reader whose poll was 0.8 s late asked where its keeper was, and each answer was the whole placement: 34 kB,
or 25 steps' worth. The question now names the epoch that the asker has.

A `submit` still costs in proportion to the cluster: 192 MB at that size, since the scheduler sends each worker the whole job.
