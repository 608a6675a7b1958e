# Passes over memory, and one machine of the target

## Problem

One machine of the target should analyse all steps with 8 CPU s for each. Shape L should reach 2.8 GB/s for each core, and have its last result in 175 ms.
A piece is copied out of the socket, hashed, and then read by each analysis. We guessed that fewer and cheaper passes would close most of the gap.
**None of the three ways that we built gained anything that we could measure.** The gains came from [sending less state](large-state-path.md), from the kernels and from the store's Python.
[Later work](all-steps.md) found why steps were skipped, and brought the huge pages back.

## Receiving and hashing in one loop in C

`4b61daed` reads 256 kB at a time without the GIL, and hashes each read while it is in the core's cache. In a profile, the checksum fell from 0.44 to about 0.27 of the copy's time.
But [whole runs](large-state-path.md#a-log-in-place-of-a-copy) on a machine of their own took 255 ms against 254, and 3.73 s against 3.56.

On a busy machine the receiver alone took more: 19.5 ms for 48 MB against 17.1, and then 17.3 against 14.3, as medians of 9 and 15 turns with overlapping ranges.
A likely cause is that more reads send more updates of the window, and each wakes the sender. We did not show that, and did not try a real network card.
The loop left the tree again. So did hashing with AVX-512 in the sender, which took 5.2 ms for 48 MB against 5.3, since memory is the limit.

## Buffers that are born with huge pages

This was the [fourth try](huge-pages.md). `afdaa68d` aligns each large buffer, and collapses it before its first use, which ends the third try's double work and its race.
For 100 buffers of 4.8 MB on a busy virtual machine, in CPU ms:

| | Small pages | Huge pages |
|---|---|---|
| The first use | 616, 646 | 3,206, 3,414 |
| Reading them | 57, 63, 58 | 57, 68, 58 |
| An executor's `pwrite` | 121, 173, 190 | 59, 66, 113 |

A time average took 215 ms against 214. A backlog, which needs fresh buffers, would have paid five times as much for them. We have no figure for ten jobs or for L, where the earlier tries gained 8 to 16%.

## Fusing against isolation

`python -m benchmarks.micro.isolation` runs L's two kernels apart, in one process, and inside the receiving loop. It has no control plane, so these are floors. The goal allows 17 ms for everything.

| On a machine of its own | CPU ms for 48 MB: the median and range of nine |
|---|---|
| Receive and hash | 10.7 (7.1 to 11.5) |
| And the growth rate | 16.0 (12.5 to 20.7) |
| **And the PCA, all apart** | 27.4 (22.7 to 35.6) |
| Both analyses in one process, 1 MB at a time | 27.5 (23.1 to 36.3) |
| Both in the store, 1 MB at a time | 25.6 (24.3 to 41.6) |
| Both in the store, 256 kB at a time | 35.0 (32.3 to 52.7) |

Two runs on a busy machine showed no gain either. So the analyses stay in their own processes. One kernel that is written for this very pair of analyses was not built, since it would serve no other job.

## Shape L

**Both goals are missed, and L has not gained.** These are three alternate runs of `benchmarks.live --pin --shape L --steps 5 --period 3` on a machine of their own. Every answer was right.

| | 0.6.0 | `98be745f` | Goal |
|---|---|---|---|
| GB/s for each worker core | 1.09, 1.36, 1.28 | 1.20, 1.22, 1.17 | 2.8 |
| The last result, ms | 283, 316, 401 | 354, 336, 400 | 175 |
| The alert, ms | 6.4, 6.7, 7.2 | 7.8, 6.8, 8.2 | |
| The stall, ms | 37, 30, 31 | 31, 33, 35 | |

A piece costs 40 ms. The floor of 27 would give 1.75 GB/s, and 220 ms for 16 pieces on a worker's two cores. The PCA's one thread alone needs 180 ms.
In a profile on a busy machine, the store's system calls took 35%, its Python 12%, the checksum 4%, the PCA 21% and the growth rate 20%.

## One machine of the target

**The goal is missed, though a third of the CPU time is gone.** `python -m benchmarks.target` puts 2.63 GB a step. Each column is three runs on a machine of their own,
but not the same one. Every answer was right. The later commit also has the faster kernels and the cheaper messages.

| | `089243ff` | `98be745f` | Goal |
|---|---|---|---|
| Steps of 20 that the alert got | 20, 20, 20 | 20, 20, 20 | 20 |
| Those that the nine other jobs got | 12, 12, 11 | 17, 16, 16 | 20 |
| The workers' CPU s for a step | 22.4, 21.7, 23.1 | 14.9, 15.0, 14.4 | 8 |
| Of those, the stores | 13.4, 12.7, 13.6 | 8.3, 7.7, 7.4 | |
| The time average's executors | 5.0, 4.9, 5.1 | 3.0, 3.2, 3.0 | |
| The other executors | 4.0, 4.1, 4.4 | 3.7, 4.1, 4.0 | |
| The alert, median ms | 149, 129, 125 | 128, 116, 123 | |
| The alert, worst ms | 564, 337, 352 | 1,008, 267, 259 | |
| The stall, median ms | 41, 51, 47 | 62, 70, 61 | |
| The workers' memory, GB | 43, 43, 42 | 47, 47, 47 | |

The stall is that of the slowest of 512 ranks on 16 cores, and skipped steps lower its median. With a step every 2.5 s the earlier commit skipped none, and stalled for 64, 57 and 55 ms.

At 10.7 ms for 48 MB, receiving and hashing 2.5 fields takes 1.5 s. With the nine other jobs that is 5.5 of the 8.

The profile is of 96 ranks on two workers, on a busy machine and with a backlog. It still had the loop in C.

| Part | Share |
|---|---|
| The stores' system calls, of which a third copies from sockets | 22% |
| The stores' Python, where no function of ours has more than 4% beside parsing and writing | 21% |
| Lending the time average's pages to the standby's socket | 8% |
| Checksums, at both ends | 5% |
| The time average's executors: kernels, Python and system calls | 8%, 4% and 4% |
| The nine other jobs, and the libraries of all processes | 28% |

What to try next, largest first:

1. The time average sends and confirms each rank's state by itself, which wakes two stores several times. One message for all of a worker's ranks would do.
2. Six jobs each read the whole field from memory. Only one process for all of them could share that pass, and then one job's crash or hang would stop the others.
3. A piece that goes on to the standby is hashed again, although its checksum is known.

## The target, timed in turn

The figures above were not taken in turn. These were, three times each, on a machine that was lent for it but had busy neighbours.
`a7150e35` has 64 GB a worker, which it needs to start. `95302cbd` has the target's 32 GB, and so less room for a backlog. Every answer was right, and the alert got all 20 steps.

| | `a7150e35` | `95302cbd` | Goal |
|---|---|---|---|
| Steps of 20 for the other nine jobs | 9, 10, 11 | 10, 11, 14 | 20 |
| The workers' CPU seconds a step | 30.6, 24.3, 22.4 | 24.7, 18.7, 16.2 | 8 |
| Of those, the stores' | 20.0, 14.7, 13.4 | 15.1, 10.4, 8.7 | |
| The worst alert, ms | 728, 304, 369 | 176, 301, 189 | 1,000 |
| The workers' memory, GB | 46, 43, 43 | 52, 47, 47 | |
| Seconds that the cores waited for the host | 144, 44, 15 | 116, 19, 1 | |

Each pair shows a fifth to a quarter less CPU time, but the ranges overlap, and the later commit waited less for its cores each time. The stores take over half, and `time_average` about half of the rest.
