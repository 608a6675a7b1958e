# One control for each link

## Problem

Four things steered a link in 0.8.0: Reno, clamps on TCP's windows, adaptive turns, and [the budget](budget.md), whose lulls needed the wall clocks to agree.
Copies between workers escaped all but the clamps, and so did a calm link ([8701](bugs/8701-slow-link-evicts-living-workers.md)).
A design review proposed that grants choose only the order, of whole bodies and 16 at a time, and that TCP choose the rate. We expected to delete the budget.

**It stays, because both simpler designs lost.** The adaptive turns have gone, and the workers' clocks need not agree. All tiles now wait for grants, also their second copies, and have no clamp.
Results and states keep the clamp of 0.8.0, because [grants for them broke the memory limit](bugs/9940-granted-copies-pass-the-memory-limit.md). The runs below still granted those too.

## Options

| Design | Rule |
|---|---|
| [Whole bodies](grants-of-whole-bodies.patch) | The review's. It ran with Reno, and with the system's own BBR. |
| [A fixed window](grants-in-a-fixed-window.patch) | What has come in the last 0.1 s and least round trip, and 1 MB for each machine. It needs no lull and no estimate. |
| **The budget alone** | As before, but it may measure a round trip of up to 0.4 s, and its lulls go by a clock that the workers share. |

The window's patch applies to `3622ce58`, and that of whole bodies on top of it.

### On shaped links

[The script](shaped-links.patch) gives each machine a network namespace, and a relay adds the delay. An alert has a higher priority than a job on the whole field.
Each cell is one run of 14 to 20 s, on five cores of a busy machine, with up to three other runs beside it. It has the MB/s, and the alert's median and worst delay in seconds.

| The links | 0.7.0 | 0.8.0 | Bodies, Reno | Bodies, BBR | Window | **Budget alone** |
|---|---|---|---|---|---|---|
| 256 ranks, 50 MB/s, a queue of 20 ms | 48, 0.36, 0.55 | 47, 0.20, 0.37 | | 47, 0.12, 0.32 | 48, 0.14, 0.35 | 48, 0.09, 0.27 |
| The same with a queue of 1 s | 48, **3.3**, 4.1 | 47, 0.23, 0.30 | 47, 0.27, 0.53 | 47, 0.35, 0.53 | 48, 0.24, 0.28 | 47, 0.14, 0.21 |
| 256 ranks, 10 MB/s, 50 ms | 6.7, **1.3**, 3.0 | 9.3, 0.17, 0.35 | 9.3, 0.30, 0.85 | 9.3, 0.40, 0.98 | 9.4, 0.49, 0.80 | 9.4, 0.24, 0.30 |
| Eight workers on 15 MB/s, 1 s | 10, **6.5**, 12 | 14, 0.40, 0.46 | 14, **3.1**, 4.7 | 14, **2.4**, 4.1 | 14, **1.3**, 1.4 | 14, 0.42, 0.48 |
| The ranks' own link has 50 MB/s, 1 s | 48, **1.1**, 1.3 | 48, 0.09, 0.09 | | 47, 0.14, 0.21 | 48, 0.11, 0.13 | 48, 0.06, 0.08 |
| Pieces of 16 MB, 150 MB/s, 300 ms | 143, 0.11, 0.17 | 143, 0.18, 0.20 | | 142, 0.06, 0.14 | 143, 0.33, 0.35 | 140, 0.19, 0.21 |
| 100 MB/s, a path of 100 ms | 70, 0.16, 0.34 | 87, 0.23, 0.26 | **46**, 0.11, 0.32 | 78, 0.24, 0.64 | 92, 0.22, 0.36 | 90, 0.08, 0.30 |
| 100 ms added during the run | **40**, 0.09, 0.27 | 86, 0.19, 0.25 | | **19**, 0.06, 0.06 | **39**, 0.07, 0.10 | 88, 0.18, 0.26 |
| 200 ms added during the run | **21**, 0.12, 0.15 | **8**, 0.11, 0.13 | **14**, 0.11, 0.13 | **9**, 0.11, 0.12 | **18**, 0.11, 0.13 | 74, 0.24, 0.35 |
| A greedy stream on 12.5 MB/s, 300 ms; the job needs 4.8 | 4.8, 0.18, 0.41 | **3.1**, 0.24, 0.25 | 4.5, 0.23, 0.27 | 4.8, 0.27, 0.40 | | **3.9**, 0.28, 0.61 |
| One on 50 MB/s; the job needs 32 | 28, 0.16, 0.31 | 25, 0.15, 0.29 | | **13**, 0.11, 0.19 | **17**, 0.12, 0.22 | 25, 0.15, 0.35 |

- **Whole bodies bound the queue in bytes, and not in time.** Sixteen bodies for each of a machine's workers are seconds of a slow link. BBR does not help, since each of its links keeps several packets under way.
- **They also starve a long path.** Each link starts slowly after its wait, and every step ends with a few stragglers while no later step may begin.
- **A window with no measured round trip can only trade.** Its base is queue on a slow link, and is all that gets past a longer path. A worker sees the same rate and delay in both cases. Only a lull that all keep tells them apart.

### On separate machines

Sixteen machines carried a flood of 2.6 GB/s beside an alert, in turn. Each cell has the runs' MB/s, and then the alerts' medians in seconds and how many of 24 took over a second.
The machine whose host takes its cores away sets each run's rate, so differences of a tenth mean little.

| | No delay | 30 ms at one machine of ranks, and 20 ms at one of workers |
|---|---|---|
| Plain sockets | 1,129, 1,037 | 1,386, 1,324 |
| 0.7.0 | 1,396, 1,373; 1.17, 0.79; 14, 8 | 1,650, 1,463; 1.0; 13, 12 |
| 0.8.0 | 1,317, 1,429, 1,255; 0.24, 0.37, 0.32; 0, 1, 1 | 1,265, 1,125, 1,253, 1,127; 0.22 to 0.36; 0, 0, 1, 0 |
| Bodies, Reno | 1,300, 1,386, 1,759; 0.50, 0.53, 0.48; 3, 2, 0 | 1,354, 1,263; 0.65, 0.51; 3, 1 |
| Bodies, BBR | 1,042, 725; 1.03, 2.4; 13, 21 | |
| **The budget alone** | 1,382, 1,414; 0.18, 0.17; 0, 0 | 1,180, 1,148; 0.36, 0.32; 0, 0 |
| With a least round trip of 60 ms, which doubles it | 1,701, 1,485; 0.34, 0.23; 1, 1 | 1,060; 0.41; 1 |
| Its first form, with Reno | 1,032, 948; 0.20, 0.33; 0, 0 | |
| Its first form, with BBR | 1,133, 1,186; 0.52, 0.30; 7, 3 | |

The runs of the budget with no delay, and the doubled ones, still had 16 ranks at once on any path. BBR made more alerts late under either design, so Reno stays.
Whole bodies with Reno carried up to a fifth more, with 9 late alerts of 120. Priorities come before skips, so that did not decide it. With the delay, the budget has 86% of the sockets' bytes, and misses the goal of 90%.

## The clock of the lulls

A worker counts seconds from its machine's time of day. It first counted from its own start, and did so in the runs above, but then even machines whose clocks agree began out of step. Each heartbeat to a peer carries that count, and a worker that hears a higher one takes it over. A heartbeat that has waited in a queue only seems older, so it does no harm.
The error is the least delay on each hop between workers. The limit of 100 ms on a measured round trip was there for clocks that disagree, and is now 0.4 s.

## Shares

In 0.8.0 three ranks shared the budget, and that number doubled while a tested link was not full. Now 16 share it on a path of up to 20 ms, and as many times more as a path is longer.
So large pieces no longer come three at a time. That [had gained 7% once, and nothing at true size](capacity.md#overlapping-the-transfer).

**We first let every rank's share grow with what it brought,** so that the earliest pieces would take the link over. That put the budget into the sockets of a few links whose TCP was still starting.

| MB/s | 0.8.0 | Every share grows | Only an earlier step's, among 16 | **The same, among more on a longer path** | [Equal shares for all on a long path](grants-in-equal-shares.patch) |
|---|---|---|---|---|---|
| A path of 100 ms | 87 | 55 | 87, 90 | 90 | |
| 64 ranks of 1.2 MB, 50 ms | 116 | | | 103 | 114 |
| A greedy stream on 50 MB/s | 25, 27, 23 | 15 | 16, 16 | 25 | |
| Separate machines, no delay | 1,317, 1,429, 1,255 | 1,032, 948 | 1,382, 1,414 | | |
| Separate machines, with delay | 1,125 to 1,265 | | 663, 1,108 | 1,180, 1,148 | 1,083, 1,114, 992 |

Equal shares won on one shaped link and lost on separate machines. So an earlier step's share grows, which keeps the steps in order ([7530](bugs/7530-a-later-piece-overtakes-an-earlier-step.md)). A slow rank holds a sixteenth, so the others run ahead of it, unless 16 are slow.

## Copies between workers

The link for tiles obeys grants, and that for large values did at first. The control link does not, and carries nothing over 256 kB.

- **A worker cuts its payload into bodies where the grant ends.** A rank stops in the middle of a body. Two workers that did so would each be unable to send the other a grant.
- **A copy begins with 32 kB, and may have as much more under way as its link has just brought.** With a share of the budget, 16 fast workers could each ask a slow machine for megabytes. The run of 8701 before this rule had no alert for 41 s, though that may have been bug 9800.
- That share stays as a standing grant, so a quick link's later payloads need no round trip. A new link takes about ten looks of 5 ms to reach its rate.
- A link that waits for a grant has not stalled. But it does not count as heard, or a dead worker would seem alive.

With a worker killed and every step copied, on links of 14 MB/s that queue 1 s, `close` took 21 s against 28, and a POD's last result 35 s against 34 (one run each).
One worker with 16 ranks of 48 MB on loopback, which now has grants, gave its results after 198 to 201 ms against 200 to 208, for the same CPU time (three runs each, on a busy machine).
With 32 small ranks, which need no grants, the workers took 93 to 94 ms of CPU time a step against 93 to 97, and the results 28 to 44 ms against 31 to 39.

## What is left

- **A link that suddenly becomes slow is still flooded once.** Ranks are free of grants while a step comes within 0.125 s, so one whole step is in their sockets before a worker can know.
  [A reset now calls it back](calling-back.md). In 8701's script that is 51 MB, or 7 s of the slow link. The benchmark's small shape has 67 MB, and must not wait for grants, so no size separates the two.
  The worst alert there came after 8 and 10 s, with 4 and 6 evictions. It took 13 to 30 s until we found [9800](bugs/9800-a-link-test-runs-on-through-an-epoch.md), so granting the copies had not helped by itself.
- A budget of two round trips, and a round trip that any grant after a lull could lengthen, made that worse: the flood's queue was taken for the path, and stayed for 20 s. Bug 9800 may have had a part in that. What free ranks have sent now counts as granted, so nothing is measured until it has come.
- [7460](bugs/7460-a-deep-foreign-queue-crowds-a-worker-out.md) stays open. The review was right that a control by delay gives way to a greedy stream.
- Workers that flooded a hop before they had exchanged heartbeats might never agree on the clock, until it began at the scheduler's time: see [8033](bugs/8033-budget-misjudges-a-longer-path.md).
- Results, states, tests of a link (0.3 s) and downloads of programs have no grants.
