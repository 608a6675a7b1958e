# What the fixes after 0.8.0 cost the main job

0.8.0 (`c074f04e`) and `1a8fdbbf` ran in turn, four times each, on an idle machine with 32 cores of an AMD EPYC. The command is `python -m benchmarks.live --pin`, with
`--shape S --steps 16 --warm 3 --period 0.5` and `--shape L --steps 7 --warm 2 --period 3`. Each figure is a run's median in ms, in the order of the runs. Every answer was right.

| | 0.8.0 | `1a8fdbbf` |
|---|---|---|
| L: stall | 30.9, 29.0, 30.4, 34.8 | 31.9, 29.8, 35.3, 32.3 |
| L: alert | 6.3, 6.9, 7.1, 6.7 | 6.9, 6.3, 7.0, 6.5 |
| L: last result | 343, 324, 324, 285 | 298, 304, 325, 282 |
| L: the rank's threads, CPU | 14.2, 14.9, 13.9, 13.7 | 14.9, 13.7, 14.7, 14.2 |
| S: stall | 0.44, 0.41, 0.45, 0.41 | 0.50, 0.51, 0.49, 0.58 |
| S: worst stall | 0.55, 1.15, 0.57, 0.60 | 1.53, 1.54, 0.85, 2.21 |
| S: alert | 7.8, 8.0, 7.5, 7.5 | 7.2, 7.2, 9.0, 7.3 |
| S: last result | 29.9, 33.2, 29.6, 29.7 | 29.2, 29.4, 32.2, 29.8 |

Only the small stall lies outside the old range, by about 0.08 ms.

The obvious suspect was `c22cc6b8`, which [moved the sums out of `put`](sums-after-put.md). It is not the cause: five runs in turn gave 0.43, 0.53, 0.46, 0.57 and 0.47 before it, and 0.72, 0.43, 0.45, 0.40 and 0.45 with it.
Those runs also show that this figure varies by more than the difference.

So the first two commits ran again, seven times each with `--steps 40`. 0.8.0 gave 0.44, 0.42, 0.52, 0.47, 0.40, 1.15 and 0.42, and `1a8fdbbf` 0.48, 0.43, 0.49, 0.58, 0.43, 0.53 and 0.43.
The medians are 0.44 and 0.48. That lies within the old range, but the new one was slower in nine of all eleven pairs, so a cost of about a tenth is not ruled out.
[Counts](counting-in-put.md) later showed that `put` does no more work than it did.

Jobs whose ranks sum pay more, which that entry has.

## The later fixes to membership, grants and links

A helper, which is a model, ran `cb506f52` and `412ca52e` in turn, with no warm-up run. Each of the two parts below had a fresh virtual machine with 32 cores of an AMD EPYC that ran nothing else.
All bytecode was compiled first. Times are in ms unless a table says otherwise, and "waited" is the seconds that the cores, added up, waited for their host. No later commit was measured.

### The main job

The commands are the first two of [the published method](../docs/performance.md#method), and 16 GiB of the memory were written to first. The figures are in the order of the runs, and each is a run's median unless it says "worst".
Every answer was right, and no step was skipped.

| | `cb506f52` | `412ca52e` |
|---|---|---|
| Waited | 1.0, 0.5, 0.7, 0.4 | 0.5, 0.3, 1.2, 0.8 |
| S: stall | 0.45, 0.45, 0.56, 0.42 | 0.42, 0.45, 0.44, 0.51 |
| S: worst stall | 1.35, 1.12, 2.72, 1.35 | 2.98, 1.44, 1.82, 2.71 |
| S: the first step's stall | 11.0, 7.8, 11.0, 10.9 | 7.6, 9.1, 8.9, 13.7 |
| S: alert | 5.90, 4.65, 4.97, 4.61 | 4.59, 5.05, 4.84, 4.66 |
| S: last result | 23.9, 22.6, 23.3, 22.7 | 23.4, 22.2, 24.1, 23.7 |
| S: the rank's threads, CPU | 0.46, 0.45, 0.46, 0.46 | 0.44, 0.45, 0.45, 0.46 |
| S: GB/s for each worker core | 0.40, 0.43, 0.41, 0.42 | 0.42, 0.42, 0.41, 0.42 |
| L: stall | 32.9, 31.6, 32.8, 29.0 | 33.4, 30.3, 31.5, 30.4 |
| L: worst stall | 36.0, 33.9, 34.2, 30.3 | 38.6, 34.1, 35.5, 32.5 |
| L: alert | 6.80, 6.39, 6.86, 6.60 | 7.16, 7.17, 6.45, 6.87 |
| L: worst alert | 7.8, 7.7, 7.2, 8.1 | 9.6, 13.5, 7.7, 7.6 |
| L: last result | 295, 283, 297, 294 | 319, 300, 286, 285 |
| L: worst last result | 339, 299, 324, 360 | 393, 357, 356, 342 |
| L: the rank's threads, CPU | 15.7, 15.1, 16.0, 14.1 | 15.2, 14.8, 14.4, 14.4 |
| L: GB/s for each worker core | 1.12, 1.47, 1.36, 1.38 | 1.30, 1.38, 1.41, 1.44 |

The median stalls and last results lie within the old ranges, as does the alert on S. The alert on L lies just outside: its median rose from 6.7 to 7.0.
The worst stall was higher in seven of the eight pairs, by 0.2 to 2.6 ms. Four runs each cannot tell either difference from noise, and we did not look for a cause.

### Faults under load, with cuts

The command is `python -m benchmarks.steady --minutes 3 --every 20 --seed 1001`, and the same with the seeds 1002 and 1003. 56 GiB of the memory were written to first.
512 ranks put 2.46 GB a second for ten jobs. Each of the nine faults came once in a run and lasted 10 s, which left only 10 s to recover. Unlike [the earlier runs](figures-of-0.8.md#faults-under-load), these cut links.

Each run checked 1,850 answers, and none was wrong. The alert skipped no step. The columns are in the order of the runs, "old" is `cb506f52`, and "new" is `412ca52e`.

| | Old, 1001 | New, 1001 | Old, 1002 | New, 1002 | Old, 1003 | New, 1003 |
|---|---|---|---|---|---|---|
| Waited | **2,177** | **1,180** | 244 | **786** | 175 | 155 |
| The share of the cores that was busy | 0.62 | 0.58 | 0.54 | 0.60 | 0.54 | 0.59 |
| Alerts of 180 within a second | **177** | **179** | 180 | **178** | 180 | 180 |
| The alert: median, worst | 78, 2,156 | 41, 1,119 | 16, 576 | 31, 1,207 | 19, 900 | 23, 519 |
| Steps that each lower job skipped | 76 | 40 | 11 | 30 | 13 | 18 |
| Stall: median, worst | 56, **260** | 38, **221** | 30, 159 | 36, **283** | 31, 64 | 29, 82 |

These are the latest alerts in seconds, while a fault lasted and after it.

| | Old, 1001 | New, 1001 | Old, 1002 | New, 1002 | Old, 1003 | New, 1003 |
|---|---|---|---|---|---|---|
| Before the first fault | **2.16** | 0.28 | 0.02 | 0.05 | 0.04 | 0.04 |
| A worker is killed | 0.50, 0.51 | 0.06, 0.12 | 0.28, 0.34 | 0.43, 0.05 | 0.04, 0.73 | 0.11, 0.30 |
| A worker is paused | **1.54**, 0.25 | 0.40, 0.38 | 0.05, 0.07 | 0.05, 0.23 | 0.45, 0.30 | 0.52, 0.02 |
| A machine is killed | 0.79, 0.99 | 0.35, 0.41 | 0.06, 0.17 | 0.04, **1.08** | 0.04, 0.90 | 0.11, 0.09 |
| A machine is paused | 0.48, 0.38 | 0.09, 0.06 | 0.05, 0.02 | 0.32, 0.25 | 0.04, 0.26 | 0.38, 0.07 |
| A machine is cut off | 0.85, 0.19 | 0.67, 0.28 | 0.08, 0.28 | 0.08, 0.37 | 0.44, 0.24 | 0.42, 0.19 |
| The scheduler is killed | 0.29, 0.49 | 0.47, 0.26 | 0.03, 0.02 | 0.08, 0.41 | 0.13, 0.03 | 0.11, 0.02 |
| The scheduler is paused | 0.21, 0.32 | 0.04, 0.02 | 0.09, 0.37 | 0.04, 0.40 | 0.16, 0.02 | 0.07, 0.06 |
| The scheduler's machine is paused | 0.71, 0.57 | 0.68, 0.81 | 0.58, 0.05 | **1.21**, 0.77 | 0.35, 0.09 | 0.13, 0.04 |
| The scheduler's machine is cut off | 0.86, 0.66 | **1.12**, 0.25 | 0.31, 0.35 | 0.40, 0.32 | 0.04, 0.03 | 0.31, 0.18 |

Each commit had 537 of 540 alerts within a second. That is 99.4%, where the goal is 99.9%.

The host was busy, so these runs cannot rank the commits. Every late alert, and every stall over the bound of 200 ms, fell in the three runs whose cores waited longest, for 12 to 30% of their time.
Only the last pair waited about equally. There the new commit's worst alert was earlier, but it skipped 18 steps against 13 and kept the cores busier, so a cost to the lower jobs is not ruled out.

## The release, in turn with 0.8.0

`c074f04e` and `d30b32c6` ran in turn, six times each after a warm-up, on an idle 32-core AMD EPYC. The commands are those of [the figures](figures-of-0.9.md). Each figure is a run's median in ms, in the order of the runs.

| | 0.8.0 | `d30b32c6` |
|---|---|---|
| S: stall | 0.56, 0.47, 0.48, 0.62, 0.49, 0.53 | 0.52, 0.46, 0.57, 0.51, 0.53, 0.55 |
| S: worst stall | 2.11, 1.77, 0.58, 3.25, 0.71, 0.81 | 2.45, 1.99, 1.35, 0.75, 1.85, 1.26 |
| S: the rank's threads, CPU | 0.42, 0.43, 0.41, 0.41, 0.45, 0.44 | 0.44, 0.47, 0.43, 0.44, 0.46, 0.49 |
| S: alert | 7.4, 7.9, 7.3, 7.0, 8.2, 7.5 | 4.3, 4.8, 4.5, 4.4, 4.5, 5.4 |
| S: last result | 33, 32, 29, 28, 35, 31 | 21, 26, 21, 21, 22, 26 |
| L: stall | 27.3, 32.8, 30.9, 32.2, 33.5, 33.4 | 27.6, 32.1, failed, 31.2, 32.7, 31.8 |
| L: alert | 6.2, 6.9, 6.2, 6.0, 6.3, 6.2 | 6.7, 6.9, failed, 6.6, 6.7, 6.7 |
| L: last result | 302, 387, 282, 355, 276, 320 | 292, 374, failed, 346, 295, 306 |

Both stalls lie within 0.8.0's range. On S the results come a third sooner, and a rank's threads take about 0.03 ms more. On L the alert comes about 0.4 ms later.

[The run that failed](bugs/11502-a-benchmark-run-failed-its-check.md) is unexplained.
