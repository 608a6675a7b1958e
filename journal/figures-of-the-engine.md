# What the engine, the pump and the ranks' sums gained together

The lead, a model, ran these on 32-core EPYC machines that ran nothing else. Those have AVX2 and 512 kB of L2 for each core, where the code was tuned on AVX-512 and 1 MB.
Each cell has three runs' medians, in turn with the other column's. Every answer was right. The entry of each change has what it gained alone, on a busy machine.

## The main job, at `cba48dc0`

The commands are `benchmarks.live --pin` with `--shape S --steps 30 --period 0.3` and `--shape L --steps 6 --period 2`, and `benchmarks.target --steps 20 --warm 7`. Times are in ms.

| | 0.7.0 | Now | Goal |
|---|---|---|---|
| S: stall | 0.55, 0.60, 0.66 | 0.58, 0.62, 0.56 | No rise |
| S: the worst step's stall | 2.4, 1.6, 1.1 | **2.4, 3.2, 3.1** | |
| S: alert | 8.5, 8.6, 7.8 | 6.9, 8.0, 7.1 | |
| S: last result | 39, 39, 37 | 32, 35, 34 | 13 |
| S: a rank's background CPU | 2.2, 2.2, 2.1 | 1.4, 1.6, 1.7 | 0.5 |
| L: stall | 37, 37, 39 | 31, 33, 37 | No rise |
| L: last result | 429, 445, 445 | 331, 399, 356 | Half |
| L: GB/s for each worker core | 0.59 (the host's first run), 1.02, 0.99 | 1.29, 1.12, 1.21 | Twice |
| L: a rank's background CPU | 19, 23, 23 | 19, 22, 21 | 10 |
| Target: steps of 20 | 19, 17, 18 | 20, 20, 20 | 20 |
| Target: the workers' CPU seconds a step | 14.4, 17.1, 16.2 | 11.1, 12.0, 11.7 | 8 |
| Of those, the stores' | 7.7, 9.3, 8.6 | 6.3, 6.7, 6.5 | |
| Target: alert | 191, 223, 220 | 46, 55, 39 | |
| Target: last result | 1,568, 2,700, 2,477 | 632, 649, 645 | |
| Target: stall, with 512 ranks on 16 cores | 64, 65, 63 | **77, 74, 73** | No rise |

## The second mix and the moments, at `b7c3e8b6`

0.7.0 ran today's `benchmarks.wide --steps 8 --period 0.7`, and `moments.py --ranks 12 --languages C`. Its second run met a busy host.

| | 0.7.0 | Now | Goal |
|---|---|---|---|
| 64 ranks: the workers' CPU seconds a step | 1.73, 2.28, 1.63 | 1.01, 0.98, 0.93 | Half |
| 256 small ranks: the same | 1.17, 1.48, 1.02 | 0.75, 0.65, 0.70 | A third |
| 256 small ranks: stall | 0.26, 7.5, 0.28 | **0.35, 0.40, 0.33** | No rise |
| Three float64 moments: stall | 19, 19, 20 | 16, 15, 13 | No rise |
| The rank's whole CPU time | 34, 35, 36 | 9.6, 14, 12 | A third |
| Sent | 100% | 0.59% | 2% |
| The rank's added resident memory, MB | 265 to 268 | 184 to 187 | |

Three float32 moments were summed on the ranks then too, and [no longer are](sums-within-the-copy.md). The resident memory shrank far less than the buffers, from 205 MB to 2.4. LLVM's library is the likely rest.

## What is left

- **Three stalls have risen,** and are marked above. None is traced. The first guess is that the native thread now sends while other ranks on the same cores still copy. [They have since been looked into](put-in-c.md).
- On L the stores take two thirds of a worker's time, about 30 ms for each piece. That is the kernel's copy and the tag, and the newer OpenSSL gains little without AVX-512.
- On S the ranks' pause is 12 ms of the last result, and the stores still handle about 22 messages for each rank and step.

## What did not help

| Change | Result |
|---|---|
| [A pause of 1 to 4 ms](short-pause.patch) in place of 3 to 12 | S's last result came after 29 to 32 ms in place of 35 to 37, but the alert after 17 to 18 in place of 8. |
| The pump reads 128 kB at a time, for the smaller cache | L gave 1.33, 1.38 and 1.07 GB/s a core, against 1.43, 1.35 and a first run of 0.58. |

I twice took a change of the benchmark for a regression: a spare array that was made after the baseline of memory, and an alert's tail that was measured at another period than 0.7.0's.

## After the put in C, the shorter digests and the native countdown

The commands and the kind of host are the same. The main job is at `c34fb2cc`, and the second mix at `0c70cf62`.

| | 0.7.0 | Now | Goal |
|---|---|---|---|
| S: stall | 0.57, 0.52, 0.56 | 0.49, 0.39, 0.44 | No rise |
| S: the worst step's stall | 1.7, 0.9, 2.0 | 1.8, 0.6, 1.9 | |
| S: last result | 37, 33, 38 | 30, 29, 34 | 13 |
| S: a rank's background CPU | 2.1, 2.0, 2.2 | 0.67, 0.64, 0.70 | 0.5 |
| L: stall | 38, 38, 38 | 32, 32, 32 | No rise |
| L: last result | 408, 381, 408 | 324, 304, 299 | Half |
| L: GB/s for each worker core | 0.64 (the host's first run), 1.20, 1.19 | 1.43, 1.40, 1.45 | Twice |
| L: a rank's background CPU | 20, 20, 21 | 14, 15, 15 | 10 |
| Target: steps of 20 | 20, 20, 18 | 20, 20, 20 | 20 |
| Target: the workers' CPU seconds a step | 13.7, 14.5, 15.8 | 9.7, 9.5, 9.9 | 8 |
| Of those, the stores' | 7.2, 7.9, 8.6 | 5.3, 5.2, 5.4 | |
| Target: alert | 178, 197, 194 | 35, 54, 49 | |
| Target: last result | 1,179, 1,255, 2,595 | 524, 537, 532 | |
| Target: stall | 55, 60, 65 | **67, 65, 62** | No rise |
| Target: the worst step's stall | 80, 77, 95 | **89, 105, 109** | |
| Second mix: the workers' CPU seconds a step | 1.54, 1.58, 1.63 | 0.77, 0.79, 0.75 | Half |
| Second mix: stall | 6.9, 7.4, 8.9 | 4.3, 5.4, 4.8 | No rise |
| 256 small ranks: the workers' CPU seconds | 1.02, 1.10, 1.12 | 0.42, 0.46, 0.43 | A third |
| 256 small ranks: stall | 0.33, 0.24, 0.49 | **1.0**, 0.21, 0.21 | No rise |

The second mix has reached its goal. The stalls of S and of small ranks [had a cause](put-in-c.md), and have come down. The target's is still a little above 0.7.0's.

## Faults under the target's load, at `30720a65`

Three runs of `benchmarks.steady --minutes 3.3` had nine kills and pauses in all. That host cannot cut links. All 594 alerts came within a second, and the latest of each run after 0.52, 0.44 and 0.40 s.
The lower jobs skipped 0, 8 and 5 of 198 steps, the worst stall was 177 ms, and every answer was right. The hour's run is still to do.
