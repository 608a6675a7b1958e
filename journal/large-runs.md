# What the large runs taught

## Problem

One machine has no real network, and cannot hold Halden's 197 GB a step. Runs on hundreds of virtual machines cost too much to repeat at each
commit. These are the ones that were not repeated. Today's are in [the benchmarks](../benchmarks/README.md#separate-machines).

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

## Choice

Repeat the smaller runs, and keep a copy on one machine of whatever a large run found. The price is that the largest figures are of old commits.
