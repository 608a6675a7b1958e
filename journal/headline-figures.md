# The headline figures of 0.5.0

## Problem

The manual's table had been patched row by row, from several commits and machines. Its SST figures were older than the figures beside them, and two rows had been measured
with huge pages and a thread for spare buffers, which [have since gone](core-budget.md). So we measured everything once more on one machine, and the manual now quotes only these runs.

## Method

`4754af2`, 0.4.0 (`cf99cc8`) and SST ran in three rounds on one idle 32-core AMD EPYC virtual machine, with the commands of [the manual](../docs/performance.md#method).
A round was SST on L, 0.4.0 on L and S, SST on S, and then the six cases of `4754af2`. The searches for the top rate followed the timed steps of the default runs on S.
We wrote to 48 GiB once before the first round, because a machine's first use of its memory had spoilt the first run of L in earlier comparisons.

No run was left out or repeated. No answer was wrong, and no timed step was skipped. In the second round the cores waited for the host for 61 s in all while 0.4.0 and SST ran,
against 4 to 17 s in the other five halves of a round. That shows in their figures on S, which are marked with a star.

## Every run

Each cell has the three runs' medians in order. Times are in ms.

| S | Stall | Alert | Last result | GB/s a core | Threads' CPU | First step's stall |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.59, 0.53, 0.51 | 9.8, 8.7, 8.6 | 32, 31, 31 | 0.43, 0.42, 0.46 | 2.2, 2.2, 2.1 | 5.8, 5.9, 15 |
| Reductions off | 0.65, 0.70, 0.56 | 20, 20, 23 | 29, 29, 33 | 0.43, 0.45, 0.40 | 2.1, 2.0, 2.2 | 15, 18, 16 |
| `buffer` | 0.44, 0.22, 0.23 | 20, 18, 22 | 31, 32, 31 | 0.43, 0.46, 0.44 | 2.2, 2.1, 2.2 | 19, 15, 17 |
| 0.4.0 | 0.49, 1.27\*, 0.46 | 19, 22\*, 18 | 31, 36\*, 30 | 0.41, 0.36\*, 0.44 | 1.9, 2.1\*, 1.9 | 16, 51\*, 15 |
| SST | 1.6, 3.4\*, 1.4 | | 16.0, 23.2\*, 16.7 | | | |

| L | Stall | Alert | Last result | GB/s a core | Threads' CPU | First step's stall |
|---|---|---|---|---|---|---|
| 0.5.0 | 34, 32, 32 | 6.4, 6.3, 6.7 | 375, 366, 324 | 1.30, 1.42, 1.45 | 14, 13, 13 | 39, 39, 32 |
| Reductions off | 33, 35, 35 | 188, 153, 177 | 364, 290, 353 | 1.29, 1.47, 1.31 | 13, 12, 14 | 36, 33, 35 |
| `buffer` | 0.22, 0.22, 0.31 | 180, 185, 178 | 378, 351, 397 | 1.30, 1.28, 1.28 | 12, 12, 13 | 3.0, 2.8, 2.7 |
| 0.4.0 | 39, 38, 32 | 205, 200, 194 | 417, 365, 360 | 1.20, 1.21, 1.26 | 13, 13, 13 | 31, 35, 34 |
| SST | 101, 110, 102 | | 933, 905, 909 | | | |

The top rate on S was 60, 65 and 60 steps a second, and SST's was 50, 37.5\* and 55. At 80 a second 0.5.0 skipped 120, 94 and 101 steps of 480. That of 0.4.0 was not sought again.
In the default runs of 0.5.0, the worst step's stall was 1.2 ms on S and 39 ms on L, and the worst alert took 20 and 15 ms.

## Against the goals

| Goal | Ratio or figure, by the medians | Verdict |
|---|---|---|
| Stall on L within 1.1 times that of 0.4.0 | 0.84, and the ranges overlap | Met |
| The same on S | 1.08, or 1.12 without the disturbed run | At the limit: every run was slower than both quiet runs of 0.4.0. |
| Alert on L in a fortieth of SST's delay | A 140th | Met |
| Alert on S in half of SST's delay | 0.52 | Missed |
| 1.8 GB/s a core on L | 1.42, which is 1.17 times that of 0.4.0 | Missed |
| Twice SST's top rate on S | 1.2 times | Missed |

We had counted the alert on S as met, at 0.47. That set 8.4 ms from one machine against SST's 18 from another. Side by side it is 0.52, as it was [before](summaries.md#beside-040).

Removing the huge pages and the spare buffers' thread cost nothing that shows: with them L had 1.42 GB/s a core, and S 60 steps a second. The last result comes as soon as on 0.4.0,
although the elements now wait for the summaries. Three runs cannot tell what the ranks' reductions save the workers on L, since those ranges overlap.
