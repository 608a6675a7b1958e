# The figures of 0.7.0

## Method

The manual's figures came from many commits, so we measured the frozen source, `d6961401`, with [the manual's commands](../docs/performance.md#method). Fixes that came later, from bug 3582 on, are not in these runs.
We used three 32-core AMD EPYC virtual machines of CPU family 25, which ran nothing else, and first wrote to 48 GiB or more of each one's memory.

| Machine | What ran in turn | Seconds that the cores waited for the host, in each round |
|---|---|---|
| A | 0.6.0 (`082635d1`) and SST | 2, 1, 2 |
| | 0.7.0 | 0, 1, **42** |
| B | The baseline (`c3137eb`) | **36, 26**, 8 |
| | 0.7.0: `buffer`, the time average and the target | **186, 70**, 2 |
| C | One run of each other benchmark, several side by side | 3 at most |

No run was left out or repeated, and no answer was wrong. The baseline did not run beside the default runs of 0.7.0, and its top rate was not sought.

## Every run

Each cell has the three runs in order. Times are medians in ms, unless they say "worst". With 7 to 40 steps in a run, the 99th percentile is nearly the worst step, so only that is given.

| S | 0.7.0 | 0.6.0 | Baseline | SST | 0.7.0 with `buffer` |
|---|---|---|---|---|---|
| Stall | 0.52, 0.58, 0.55 | 0.50, 0.53, 0.60 | 23, 20, 17 | 2.2, 1.5, 1.7 | 0.32, 0.43, 0.26 |
| Worst | 1.65, 1.44, 1.09 | 1.25, 1.11, 1.99 | 40, 41, 25 | 3.9, 4.0, 4.9 | 1.9, 8.8, 0.74 |
| Alert | 6.9, 8.6, 7.1 | 9.9, 8.3, 11.7 | 7.5, 6.4, 6.5 | | 23, 24, 23 |
| Worst | 7.4, 14, 8.1 | 19, 9.9, 33 | 19, 16, 9.9 | | 91, 34, 29 |
| Last result | 28.1, 29.4, 27.8 | 32.6, 29.5, 33.7 | 12.7, 12.4, 12.8 | 15.0, 16.3, 16.8 | 30, 33, 30 |
| Worst | 32, 32, 34 | 36, 33, 41 | 27, 27, 15 | 61, 20, 56 | 112, 42, 33 |
| GB/s a core | 0.44, 0.39, 0.41 | 0.39, 0.47, 0.37 | 0.33, 0.34, 0.36 | | 0.34, 0.34, 0.36 |
| A rank's threads | 1.75, 1.97, 1.83 | 2.29, 1.98, 2.43 | | | 2.1, 2.1, 2.1 |
| First stall | 5.7, 6.2, 7.0 | 6.3, 4.7, 6.8 | | | 11, 11, 9.8 |
| Bare copies | 0.51, 0.52, 0.55 | 0.62, 0.53, 0.51 | 1.15, 0.58, 0.55 | | 0.64, 0.50, 0.67 |
| Filling the buffer | | | | | 0.81, 0.82, 0.72 |
| The scheduler's CPU | 7.5, 7.5, 6.3 | 5.6, 4.4, 6.3 | 3.8, 3.8, 3.1 | | 8.8, 8.7, 8.8 |
| Median MB: all ranks, largest worker, scheduler | 563, 314, 49 | 833, 261, 31 | 1,713, 151, 28 | | 564, 314, 49 |
| Top rate | 55, 55, 60 | 65, 65, 55 | | 55, 50, 55 | |
| Steps skipped of 480, at 80 a second | 123, 127, 142 | 90, 73, 108 | | | |

| L | 0.7.0 | 0.6.0 | Baseline | SST | 0.7.0 with `buffer` |
|---|---|---|---|---|---|
| Stall | 34, 30, 33 | 31, 33, 32 | 60, 61, 63 | 106, 104, 103 | 0.33, 0.20, 0.24 |
| Worst | 41, 33, 34 | 38, 35, 35 | 99, 121, 78 | 129, 114, 110 | 1.2, 0.69, 0.35 |
| Alert | 6.6, 6.5, 12.1 | 7.6, 6.4, 9.7 | 334, 333, 295 | | 240, 214, 196 |
| Worst | 20, 13, 16 | 13, 7.9, 11 | 465, 428, 355 | | 457, 296, 253 |
| Last result | 319, 317, 387 | 331, 278, 286 | 575, 588, 516 | 912, 824, 893 | 461, 429, 348 |
| Worst | 401, 484, 428 | 381, 303, 317 | 709, 697, 607 | 958, 984, 935 | 540, 515, 441 |
| GB/s a core | 1.38, 1.30, 1.23 | 1.37, 1.55, 1.53 | 0.86, 0.78, 0.85 | | 0.99, 1.07, 1.19 |
| A rank's threads | 16.7, 16.4, 17.8 | 13.0, 12.1, 12.4 | | | 21, 20, 18 |
| First stall | 32, 31, 35 | 35, 30, 34 | | | 16, 20, 9.9 |
| Bare copies | 53, 49, 45 | 49, 59, 49 | 47, 53, 49 | | 54, 52, 53 |
| Filling the buffer | | | | | 51, 47, 54 |
| The scheduler's CPU | 30, 31, 34 | 21, 17, 20 | 13, 14, 13 | | 40, 39, 34 |
| Median MB: all ranks, largest worker | 6,245, 2,498 | 6,244, 2,502 | 6,394, 1,652 | | 6,245, 2,499 |

| 32 ranks of 64 kB, at 20 steps a second | 0.7.0 | 0.6.0 |
|---|---|---|
| Stall | 0.16, 0.19, 0.36 | 0.24, 0.24, 0.23 |
| Worst | 0.42, 0.24, 2.9 | 0.72, 0.95, 0.91 |
| Alert | 13, 13, 19 | 22, 20, 22 |
| Worst | 23, 21, 34 | 41, 30, 36 |
| Last result | 17, 17, 24 | 24, 23, 26 |
| A rank's threads | 0.77, 0.77, 1.12 | 1.64, 1.59, 1.59 |
| Top rate | 112, 112, 90 | 49, 56, 56 |

The manual has [the three runs of the target](../docs/performance.md#the-target). Of their 15.2, 14.0 and 11.7 CPU s, the stores took 7.3, 6.6 and 5.3, and the time average's executors 3.6, 3.4 and 2.9.
The last result came after 3.0, 2.4 and 0.76 s, and the workers held 46, 46 and 42 GB.

[The benchmarks](../benchmarks/README.md) have the runs of machine C. Our limit of 88 s ended two of them early: `languages` in its rows for 48 MB, and `history` before its last two rows.

## Against the goals

**No goal is met whole.** A star marks a figure of 0.6.0 that dates from when the goal was set, and was not measured in turn.

| Measure | 0.6.0 | 0.7.0 | Goal | Verdict, and what stops it |
|---|---|---|---|---|
| One machine of the target | 40% of steps, at 32 CPU s\* | 80, 95 and 100%, at 15.2, 14.0 and 11.7 | All, at 8 | [Missed](all-steps.md#what-stops-the-rest) |
| L: GB/s a core | 1.53 | 1.30 | 2.8 | [Missed](data-path.md#shape-l), and worse in two rounds |
| L: the last result | 286 | 319 | 175 | The same |
| S: the last result | 33 | 28 | 13 | [Missed](control-plane.md#what-stops-it) |
| S: steps a second | 65 | 55 | 120 | [Missed](wakings.md#what-stops-it), and worse in two rounds |
| 64 kB: steps a second | 56 | 112 | 300 | [Missed](wakings.md#what-stops-it), though doubled |
| S: a rank's threads | 2.3 | 1.8 | 0.7 | [Missed](allreduce.md#what-stops-it) |
| Analyses against one fused pass | 4 to 30 times\* | Mean 1.3, histogram 2.1, flux 2.4, gradient 4.0, skewness 5.0, moment 5.5, stencil 6.4 | 3 | Met for three, and [missed for four](chains-in-registers.md#what-stops-the-rest) |
| A `time_average` of 81 MB: the workers' CPU | 465\* | 226, 198, 157 | 120 | [Missed](large-state-path.md#what-stops-the-rest) |
| A solver with an allreduce | | 1.14 ± 0.15% | 0.5% | [Missed](allreduce.md#what-stops-it) |

| What was not to get worse | Verdict |
|---|---|
| The stall | It holds. The ranges overlap on both shapes, for the median and for the worst step. |
| The alert | It is better on S and with 64 kB. On L the median holds, but **the worst step was 4 to 7 ms later in every round**. |
| Recovery | Not measured in turn. The worst wait was 2.8 s, against 3.04 in [an earlier run with seven workers](earlier-figures.md#recovery). Most medians are 0.1 to 0.3 s longer than there. |

On L, a rank's threads also take a third more CPU time, and the worst last result was later in every round. The checksum is the likely cause of the first, and we have no profile of the second.

## A second look at some features

Some of machine C's figures were well above the earlier tables'. So they ran in turn with 0.6.0 on a fourth machine, four at a time on eight cores each. Its host disturbed the first round. Times are in ms.

| | 0.7.0 | 0.6.0 |
|---|---|---|
| `stencil_twice`, 81 MB: CPU | 1,519, 2,034, 1,685 | 2,733, 2,022, 1,918 |
| The same, 8 MB | 361, 315, 229 | 219, 266, 178 |
| `dask_stencil`, 81 MB: CPU | 539, 507, 324 | 503, 394, 392 |
| The same, 8 MB | 101, 91, 50 | 55, 53, 42 |
| `time_average` of `history`, 81 MB: CPU | 269, 258, 246 | Ended after 40 s, 649, 658 |
| Reading a capture of 8 steps of 8 MB | 268, 143, 224 | 105, 116, 129 |
| A peek at a field of 8 MB | 1,075, 500, 704 | 410, 213, 162 |

The time average costs 2.5 times less, and the large stencils about the same. **The small stencils, the capture and the peek were slower in every round**, and we have not looked for the cause.
`dmd` at 81 MB did not end within 40 s on either version. In one run of 0.7.0, it had reached the benchmark's final check by then.

## The full width, once more

These ran in turn on `8d663199`, on an idle machine. The host held the cores back for 195 s during the first run of the bridges. Every answer was right, and no step was skipped.

| Seconds | Goal | Two runs, on earlier commits | Three runs |
|---|---|---|---|
| Compiling ten jobs for 65,536 ranks | 5 | 5.01, 4.73 | 5.69, 4.90, 4.68 |
| The scheduler's longest block | 0.2 | 0.16, 0.14 | 0.23, 0.15, 0.13 |
| 16,384 bridges, until the first step | 10 | 11.1, 9.0 | 13.7, 8.4, 7.8 |
| The same at the restart | 10 | 9.0, 8.9 | 10.5, 7.8, 8.0 |
| The scheduler's slowest answer meanwhile, with its waits for a core | | 0.50, 0.21 | 0.20, 0.26, 0.24 |

So the medians meet each goal, and the first round misses them all.

## The target on a busy host

These ran in turn, to see whether the fix of bug 3585 slows the target. No harm shows, but the host decided the outcome: it held the cores back for 27 to 101 s in each run that ended.
The alert got every step, and every answer was right. One `put` on `d6961401` took 274 ms.

| | Steps of 20 | The workers' CPU seconds a step |
|---|---|---|
| `d6961401` | Ended after 80 s, 14, 13 | None, 16.6, 20.4 |
| `c8649879` | 18, 14, 17 | 13.6, 19.4, 15.5 |
