# What the large runs taught

## Problem

One machine has no real network, and cannot hold Halden's 197 GB a step. Runs on hundreds of virtual machines cost too much to repeat at each
commit. These are the ones that were not repeated. Today's are in [the benchmarks](../benchmarks/README.md#separate-machines), and [rack-loss.md](rack-loss.md) has their story.

## The runs

On 193 virtual machines of two and four AMD EPYC cores, whose links are tunnels of varying speed, on default settings. Each column is one run of four
analyses, judged by the checker. The first column covers its whole run, in which one worker was killed. In the second, stalls, alerts, cores and the
scheduler's traffic are from before the first fault.

| | A quarter of Halden | 16 GB a second, `wait=False` |
|---|---|---|
| Commit | 5cdd1ef | a61b50c |
| Ranks, on machines | 1,024 on 128 | 4,096 on 64 |
| Workers, on machines | 64 on 64 | 256 on 128 |
| Piece, and time between steps | 48 MB, 5 s | 4 MB, 1 s |
| Bytes a step | 49 GB | 16.4 GB |
| Steps, and those skipped | 25, 3 | 115, 29 |
| Promises | kept, but **`close` timed out** | kept |
| Stall: median, p99, worst (ms) | 3.5, 181, 193 | 0.20, 1.1, 33 |
| Alert: median, worst (s) | 13, 20 | 8.0, 9.5 |
| Longest time between results across a machine's kill, pause, and cut (s) | | 3.06, 4.33, 6.16 |
| Ranks joined, and first step after `submit` (s) | 0.5, 1.9 | 1.1, 2.7 |
| Scheduler's messages a step, and bytes | | 10.6, 2,443 |
| A worker's cores, without the network stack | 0.37 | 0.12 |
| A worker's peak memory (GB): median, largest | 4.3, 5.6 | 0.83, 1.02 |

Both were overloaded from the start, and in both every accepted step was analysed, with the right values.

## A quarter of Halden: `close` timed out

Two healthy workers were evicted for a few seconds each. Worse, a closing rank waited until a second worker had its last pieces, and that took 359 of the
1,024 ranks longer than the 30 s that `close` allows. They named the last step `undelivered`, though its results were out by then. No smaller run had shown it,
because none had closed with a backlog on full links.

So we made a small copy, which became `tests.promises.congested`: 12 ranks of 48 MB every 5 s on 6 workers, with one killed after 85 s. Keeping up takes
154 Mbit/s, and about 185 after the kill. Each row is one run on a busy machine.

| A worker's link | Commit | `close`: median, worst (s) | Ranks that timed out |
|---|---|---|---|
| 180 Mbit/s | 5cdd1ef | 24.8, 29.9 | 0 |
| 180 Mbit/s | e99b9c6 | 20.9, 25.4 | 0 |
| 150 Mbit/s | 5cdd1ef | 29.8, 30.0 | 6 |
| 150 Mbit/s | e99b9c6 | 28.6, 30.0 | 6 |

Handing over the newest step first (f4e780b) helped, and was not the cure. A run's last steps are now spent as soon as they are [published](second-copy.md#leaving), and the last case
passes. The quarter of Halden has not been run since.

## 16 GB a second: overload slows a failover

With 1 MB pieces, the same commit and machines skipped none of 95 steps, had the alert out in 0.33 s, and stopped for 1.33, 2.80 and 2.28 s across the same three
faults. With 4 MB a quarter of the steps were skipped, the gaps were up to 2.7 times as long, and the scheduler's bytes went from 1,381 to 2,443 a step. Its messages
did not grow. So the aims for recovery need headroom, and *Quiet* has to be judged between sizes under the same load, as `tests.promises.traffic` does.

## Capped links

At a61b50c, 256 ranks on 16 workers put 6 MB pieces with each machine of one side capped at 1 Gbit/s. Of 40 steps, 25 were accepted if the 8 workers' machines
had the cap, and 14 if the 4 ranks' machines did, with no eviction and every promise kept. Earlier runs of this kind had evicted healthy workers, which led to
the rules for [saturated links](suspicion.md#saturated-links). Uncapped, with 4 MB pieces, that cluster's scheduler handled 10.9 messages and 1,271 bytes a step,
about what it does for 16 times as many ranks.

## The runs of 0.3.0

At 4a6bf81, on machines of two cores, or four for the first run's workers.

| | 1/32 of Halden, 2% short of bandwidth | Halden's count, 1 MB a second |
|---|---|---|
| Ranks and workers | 128 and 8 | 4,096 and 256 |
| Steps, and those skipped | 25, 2 | 95, 0 |
| Alert: median, worst (s) | 8.8, 10.5 | 0.46, 0.73 |
| Longest time between results across each fault (s) | 16.2 | 1.45, 2.85, 1.91 |
| Scheduler's messages a step, and bytes | 30.9, 3,366 | 10.9, 1,315 |

## True size: the silence was our own

The first run of the rebuilt core at 1/16 of Halden (6d26c0d) had no fault, and yet four evictions and five skips in 44 steps. We suspected
the full links, as [before](suspicion.md#saturated-links). The same run again had none in 63 steps. A third logged late ticks, and a separate
process on each machine timed its own sleeps and round trips.

| What we saw | Cause | Now |
|---|---|---|
| At one step, nearly every store's loop was 0.4 to 1.7 s late. The machines and the network were not. | A result came a little after the next put, so every store took a third step's buffers at once. It read into 768 MB of fresh pages on its event loop. | A thread faults a fresh buffer in first, and a spare step is kept ready (7baa004). |
| Loops were 0.4 s late every 30 s. | Idle buffers were all given back in one tick. | 64 MiB a tick (f817d6c). |
| Two credits where the formula gave four, so a 10 s delay skipped a step. | Machines of one kind differ by a few kB of memory. The smaller half counted as too small for second copies, so the others held two each. | Within 5% is equal (ad52b42). |
| With every link capped, the scheduler lost one healthy worker's connection. | Probably keepalive: the connection is idle, and three dropped probes end it. | Fifteen probes in the same time (dce2874). |

No healthy worker was evicted in any run after the first of these was mended.

The shared network is the limit of these machines. One cluster of 48 had 30% headroom or nearly. With four side by side, at 81fad3b, plain sockets needed
4.6 to 9.8 s for a 5 s step. Three of those ran 100 steps with no fault, and skipped 0, 1 and 7. With three side by side, at e66f275, the one whose plain transfer took 5.3 s
had skipped 2 of 34 steps when we ended it. The other two are in the benchmarks.

The runs in the benchmarks are of these commits: e66f275 (the first two of 1/16), acc82a0 (the third, and the one with troubles), 228bc51 and dce2874 (the quarters),
4b18d27 (Halden's count), and 3359e4b (recovery).

## The runs of 0.4.0

In these runs the ranks did not reduce, so every alert waited for the whole transfer.

These are single runs on default settings. The checker judged each, and every promise was kept. The job is a derivative, an
alert, a PCA and two running sums; the quarter of Halden had no PCA. The virtual machines have AMD EPYC cores: four for each
worker, and four for each eight ranks. Their links are tunnels through a shared network, whose speed varies by a factor of
three between machines and runs. "Plain" is a step's transfer over bare sockets, on the same machines just before. The alert's
delay counts from the last put, which comes about 0.7 s after the first. The drivers are in `benchmarks/machines`.

| With pieces of 48 MB | 1/16 of Halden, three runs | A quarter | A quarter, with longer steps |
|---|---|---|---|
| Ranks, workers | 256, 16 | 1,024, 64 | 1,024, 64 |
| Time between steps (s) | 5 | 5 | 7.5 |
| Plain (s) | 4.5, 5.1, 5.1 | 5.6, so the links cannot keep up | 5.6 |
| Fault | None | One machine is killed | One machine is killed |
| Steps, and those skipped | 100, 0 in each | 36, **3** | 20, 0 |
| Alert: median (s) | 3.9, 3.8, 3.3 | 10.1 | 4.8 |
| Alert: worst (s) | 4.4, 4.4, 3.7 | 14.5 | 5.4 |
| `put`: median, worst (ms) | 3.4, 32 | 3.3, 29 | 3.4, 19 |
| Scheduler's messages a step, and bytes | 15, 3,600 | 14, 3,500 | |

No healthy worker was evicted. Runs of 1/16 on links with no headroom at all skipped up to 7 steps of 100.

One more run of 1/16 had these troubles in turn. Its calm alert took 4.1 s at first, and 3.4 s later on.

| Trouble | Skipped | The alert |
|---|---|---|
| A worker is paused, cut off, or killed, 1.5 s into a transfer | 0 | 4.0, 3.9 and 3.2 s for that step. Up to 7.7 s when a worker returned. |
| One worker's link carries half of its need | 0 | 13.5 s at worst, and calm again after three steps |
| One worker has half a core in place of four | 0 | 4.2 s at worst |
| Every worker's link carries 73% of its need, for 130 s | 6 of 26 | 20 s at worst. It analysed 90% of what plain sockets carry. |

A compute-bound rank that shares its core with its bridge lost 39 ms of a 5 s step (0.8%), and at worst 118 ms. That was with
16 ranks on two workers, and includes what the machine itself takes away.

### Halden's count

Halden's full 197 GB a step was not run, since the network could not carry even a quarter of it. This run had its 4,096 ranks
on 128 machines of two cores, and its 256 workers on 64 of eight. The pieces were **8 MB**, so a step was 33 GB, every 5 s.

| | |
|---|---|
| Plain | Sent flat out, three steps took the median machine 7 s. A few connections starved for over 30 s. |
| Fault | One machine with four workers is killed. |
| Steps, and those skipped | 60, 0 |
| Alert: median, worst (s) | 3.4, 5.6 |
| `put`: median, worst (ms) | 0.53, 32 |
| Ranks joined, and `submit` returned (s) | 2.5, 6.5 |
| Scheduler | 4% of a core, 200 MB, and 15 messages a step between epochs |
| Moves of ranks | 13, each with about 30 MB through the scheduler. The first ones took the alert from 4.3 to 3.4 s. This run lacked the limit on optional moves. |

## The runs of 0.5.0: the close is the worst moment

Halden's full size ran for the first time, at f2b3740, as did the last of the three runs of 1/16. The other two were at f017fa7. One machine was killed in each.

| With pieces of 48 MB | Halden | 1/16 of Halden | 1/16, with longer steps, two runs |
|---|---|---|---|
| Time between steps (s) | 45 | 5 | 7 |
| Plain sockets: the median machine, and the slowest (s) | 17, over 50 | 5.0, over 8 | The same |
| Steps, and those skipped | 12, 0 | 36, **1** | 22, 0 in each |
| `put`: median, worst (ms) | 6.8, 105 | 6.6, 67 | 6.8, 74 and 7.1, 73 |
| Alert: median, worst (s) | 1.2, 2.1 | 0.19, 0.34 | 0.17, 0.44 and 0.20, 0.38 |
| POD: median, worst (s) | 15, 70 | 4.6, 28 | 5.5, 29 and 5.0, 20 |
| `close`: median, worst (s) | 53, 71 | 13, 28 | 15, 29 and 12, 20 |
| Evictions of healthy workers | **11** | 0 | 0 |

We expected the killed machine to be the worst moment, and it was not: in all four runs the POD's last result was. When the ranks close, they have their last steps
copied to the standbys. The POD's state and partial results travel between the same workers, and we think that they wait behind those tiles, since the PCA and
the derivative were far less late. At full size the copies also silenced links, and all 11 evictions came in the half minute after the last `put`.

The copies are needed only if the analyses do not finish soon, and here they were about to. [full-links.md](full-links.md) has what we did about it.

## The same runs after that

Halden is the workload that Tailrace was designed for: 4,096 ranks of 48 MB every 5 s, on 256 workers. **The test network cannot carry that.**
So it was run once with its pieces and longer steps, and once with its steps and smaller pieces.

In each run one machine's workers were killed about halfway. The job is a derivative's sum, a PCA, an alert and the POD of the whole field.
Only the memory limit is not a default. The checker judged every result, and every promise that one run can show was kept.

| | Halden, longer steps | Halden, smaller pieces | 1/16 of Halden, three runs |
|---|---|---|---|
| Ranks, and their machines | 4,096 on 64 | 4,096 on 64 | 256 on 16 |
| Workers, and their machines | 256 on 64 | 256 on 64 | 16 on 16 |
| A piece (MB), and the time between steps (s) | 48, 45 | 4.3, 5 | 48, 16 |
| Plain sockets: the median machine, and the slowest (s) | Not measured | 4, over 16 (with 6 MB) | 6.8, 12 |
| Steps, and those skipped | 8, 0 | 60, 0 | 10, 0 in each |
| `put`: median, worst (ms) | 7.8, 148 | 0.45, 68 | 7.8 to 8.0, 86 |
| Alert: median, worst (s) | 0.21, 0.56 | 0.19, 3.3 | 0.10 to 0.11, 0.39 |
| POD: median, worst (s) | 16, 19 | 1.6, 3.5 | 6.6 to 10, 11 |
| The slowest `close` (s) | 18 | 2.4 | 7.9 to 11 |
| A worker's limit, and its peak on the fullest machine (GB) | 6.5, 3.0 | 3.5, 0.5 | 6.5, 3.1 |
| Evictions of living workers | 0 | **8** | 0 |
| `submit` (s) | 13 | 4.3 | 1.8 to 2.1 |

The virtual machines have four cores, and their links are tunnels through a shared network, whose speed differs by a factor of four or more between machines.
"Plain sockets" is one step's transfer with no Tailrace, on the same machines just before. Delays count from the step's last `put`.
At Halden's count 16 ranks share each process, and so make their first buffers in turn, which lengthens `submit`.

The eight evictions were of one machine's four workers, which twice lost touch with several others and were back within 10 s. The cause is not known.
The scheduler used 2% of a core and 140 MB. With 5 s steps it handled 17 messages a step, and about 1.1 MB for each move or failover.

One more run of 1/16 had a step every 5 s, no kill, and one worker's link capped at half of its need. An alert of a higher priority got all 24 steps,
in 0.10 s and at worst 0.32 s. The links carried 13 of those steps for the other analyses.

The commits were these: Halden's pieces at 795ec88, its steps at 0cb4598, the three of 1/16 at f9658f8 (two) and 4754af2, and the capped link at 83cfd14.
An earlier run of 1/16 at 83cfd14, with 15 s steps and a kill, skipped none of 12 either.

At full size the last POD result now came after 17 s, like the others, `close` fell from 71 s to 18 s, and the alert from 1.2 s to 0.21 s. We had estimated 0.3 to 0.5 s.
The machines were not the same as before, so this is no controlled comparison. But the POD's median delay, which is nearly all transfer, was much the same: 16 s against 15.

Plain sockets were a poor guide to what would fit. With 6 MB pieces their median machine needed 4 s, and a few connections starved for over 16 s, so we chose 4.3 MB.
Tailrace then had every step analysed after a median of 1.6 s. Larger pieces would very likely have fitted, so 4.3 MB is not the network's limit.
We think that the limited windows spare the tunnels the losses that plain sockets cause, but did not test that.

In that run one machine was evicted twice, with no fault of our making. Its CPU time doubled in those 20 s, which the failovers may have caused or may have followed.
Its log shows nothing else.

## Choice

Repeat the smaller runs, and keep a copy on one machine of whatever a large run found. The price is that the largest figures are of old commits.
