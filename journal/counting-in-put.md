# Counting in `put`

## Problem

Shape S's stall was [0.48 ms against 0.8.0's 0.44](cost-of-fixes-0.9.md), and slower in nine of eleven pairs. Timing could not say why, since runs differ by more than that.

## Instructions

[Callgrind's counts](stall-instructions.py) for one put of the main job, as medians of five:

| Block | In C: 0.8.0 | Now | In Python: 0.8.0 | Now |
|---|---|---|---|---|
| 2 KiB | 20,302 | 19,593 | 74,103 | 79,129 |
| 2 KiB with ghosts | 20,222 | 19,964 | 72,688 | 76,804 |
| 1 MiB | 583,311 | 582,767 | 637,807 | 640,452 |
| 1 MiB with ghosts | 784,006 | 788,643 | 836,776 | 845,379 |

So the put in C does what it did. The put in Python has about 5,000 more, which is under 1% at S's size.

## Why the slowest rank is slow

[A probe](stall-counts.py) notes for each put whether it ran in C, its CPU time, and whether it lost its core. `c074f04e` and `83146648` ran shape S in turn on an idle EPYC, with 50 steps of 0.3 s. Times are in ms.

| | 0.8.0 | `83146648` |
|---|---|---|
| The median put's CPU time | 0.220, 0.215, 0.198, 0.224, 0.199 | 0.229, 0.225, 0.204, 0.254, 0.214 |
| The slowest rank's stall | 0.46, 0.46, 0.45, 0.46, 0.43 | 0.49, 0.52, 0.39, 0.50, 0.48 |
| Its CPU time | 0.44, 0.43, 0.45, 0.36, 0.43 | 0.41, 0.46, 0.38, 0.44, 0.47 |
| The worst stall | 1.5, 1.0, 1.4, 1.8, 2.2 | 2.9, 3.7, 1.1, 1.1, 3.0 |
| Puts in Python, of 3,200 | 0 | 0 or 1 |
| Puts that lost their core | 110 to 196 | 60 to 110 |
| Steps in which the slowest one did | 13, 12, 3, 25, 6 | 20, 19, 11, 13, 5 |

The slowest of 64 ranks takes twice the median's CPU time for the same instructions, and in a quarter of the steps it has also lost its core. The benchmark has five ranks on each core.
On a smaller copy of it, `perf` showed that other ranks and the kernel's workers took the core, and never a thread of the bridge.

The new side is still 6% slower here, and the median put's CPU time is higher in all five pairs. That commit also sends a resting rank's summaries sooner, while other ranks still copy.
With ten ranks on two cores of a busy Xeon, the median put took 0.179, 0.189 and 0.179 ms. With the summaries' old pause it took 0.175, 0.177 and 0.178, and before the work on speed 0.173, 0.174 and 0.174. 0.8.0 took 0.178 and 0.180 in other runs.
So the fixes after 0.8.0 cost nothing that we can count, and the work on speed costs about 7 µs, most of it for the earlier alert. The three worst stalls of 3 ms were not explained.

## What was found instead

With steps of 0.25 s, all ranks made about one put in twenty in Python, in 0.8.0 too. It took 0.33 ms in place of 0.18.
A resting rank prepared as many steps as it expected before its next schedule, and that sometimes comes one step later. It now prepares one more, whose buffer it had already.
In three pairs of runs, the puts in Python fell from 30, 40 and 40 of 600 to none. One of three later runs had 5 of 250.

## The languages

The ADIOS2 engine and the C library ran in turn with 0.8.0 on the idle EPYC. These are medians in ms.

| Block | C: 0.8.0 | Now | ADIOS2: 0.8.0 | Now |
|---|---|---|---|---|
| 4 KiB | 0.073, 0.079, 0.083 | 0.076, 0.089, 0.105 | 0.68, 0.78, 0.61 | 0.81, 0.74, 0.72 |
| 1 MiB | 0.18, 0.17, 0.13 | 0.17, 0.18, 0.17 | 0.99, 1.11, 0.82 | 0.96, 1.00, 1.07 |
| 48 MB | 4.5, 3.9, 3.5 | 4.4, 4.2, 4.9 | 10.9, 10.4, 9.0 | 10.3, 10.5, 11.4 |

Each pair of ranges overlaps, though the new medians are a little higher.

`benchmarks.languages` puts ghosted views. It ran twice in turn on three cores of a busy Xeon, here with `wait=False`. At 48 MB, 0.8.0's runs were cut off by our time limit.

| | 4 KiB: 0.8.0 | Now | 1 MiB: 0.8.0 | Now |
|---|---|---|---|---|
| Python | 0.060, 0.058 | 0.063, 0.050 | 0.228, 0.221 | 0.229, 0.227 |
| C | 0.050, 0.053 | 0.049, 0.048 | 0.206, 0.212 | 0.196, 0.225 |
| Fortran | 0.054, 0.051 | 0.053, 0.050 | 0.187, 0.199 | 0.220, 0.187 |

## What stands in the way

A put of 1 KiB takes 40 µs with cold caches, and a fifth of S's put is that. Its profile is flat: over half lies in small functions of CPython that parse arguments and lend buffers, and none has a tenth.
Parsing a step's parts when it is prepared might save a third of it. That was not built.
