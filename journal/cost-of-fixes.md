# What the fixes cost

## Problem

Many of the [fixes](bugs/README.md) touch `put`, or the path of an alert. Each entry has its own cost. Together they might still have slowed the simulation.

## Method

0.5.0 (`7ae73ce`) and `2e29049` ran alternately on one idle machine, three times each, with `python -m benchmarks.live --shape S --pin` and the same for shape L.
No run was left out. Every answer was right, and no step was skipped.

## Every run

Each cell has the three runs' medians in order, in ms. The stall is the slowest rank's time in a default `put`.

| | Stall on S | Stall on L | Alert on S | Alert on L |
|---|---|---|---|---|
| 0.5.0 | 0.59, 0.70, 0.67 | 34.5, 38.6, 32.8 | 8.7, 9.3, 8.3 | 6.3, 9.5, 6.7 |
| `2e29049` | 0.80, 0.64, 1.05 | 36.5, 34.6, 34.6 | 8.8, 9.6, 9.8 | 7.7, 7.6, 6.8 |

The ranges overlap in every column. On S, the middle run's stall is 0.13 ms longer and its alert 0.9 ms later, which three runs cannot tell from noise.

## After the later fixes

The same comparison with `d331acc4`, and the steps and periods of [the manual's method](../docs/performance.md#method). The machine's host was busy during all but the first run, most of all in the new code's first run on S.

| | Stall on S | Stall on L | Alert on S | Alert on L |
|---|---|---|---|---|
| 0.5.0 | 0.65, 0.90, 0.74 | 34.5, 33.8, 33.6 | 8.3, 9.4, 8.7 | 7.6, 7.8, 7.7 |
| `d331acc4` | 4.63, 0.86, 0.62 | 36.0, 34.1, 32.7 | 36.4, 13.9, 10.8 | 7.3, 8.1, 8.4 |

The stalls' ranges still overlap. The alert on S was later in every pair, and in the warm-up too (10.1 against 8.6), so it has probably become 1.5 to 2 ms slower. The cause was not looked for. Workers held 1% more memory on S, and the same on L.

## Near the end

The same comparison with `a480c78b`, which also ran `python -m tests.promises.recovery` with four workers. The host was busy in four of the six runs. Every answer was right, and no step was skipped.

| | Stall on S | Stall on L | Alert on S | Alert on L | Last result on S | Last result on L |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.60, 0.59, 0.52 | 35.4, 33.8, 30.7 | 9.2, 8.3, 8.7 | 9.1, 7.1, 6.7 | 32.6, 29.9, 31.2 | 392, 315, 360 |
| `a480c78b` | 0.69, 0.62, 0.59 | 31.5, 34.8, 33.3 | 9.3, 8.6, 9.5 | 7.1, 6.6, 7.0 | 33.3, 31.6, 34.1 | 416, 316, 354 |

The ranges overlap in every column. On S the new code was slower in every pair: the stall by 0.03 to 0.09 ms, and the alert by 0.2 to 0.8 ms. So the 1.5 to 2 ms above were partly the busy host.

These are the medians of the longest wait between two results, in seconds. The last column is from earlier runs, with `3ec02960` as the new code.

| | A worker is killed | It is paused | It is cut from one peer |
|---|---|---|---|
| 0.5.0 | 0.09, 0.11, 0.10 | 2.34, 2.18, 2.11 | 1.79, 1.70, 1.76 |
| New | 0.16, 0.14, 0.10 | 2.09, 2.08, 2.05 | 1.70, 1.78, 1.72 |

## Halden's memory

These are the limits in MB that the memory plan asks of each of 256 workers on 64 machines, for 4,096 ranks of 48 MB. They are computed from the compiled job, and no such cluster was run. The manual's 6.5 GB still gives four credits.

| | The least for the main job | For four credits | The least with the POD | For four credits |
|---|---|---|---|---|
| 0.5.0 | 3,180 | 6,260 | 3,260 | 6,330 |
| `0a0ce8a5` | 3,230 | 6,330 | 3,320 | 6,430 |

## As released

The first comparison once more, with `48b7b82f`. Every answer was right, and no step was skipped.

| | Stall on S | Stall on L | Alert on S | Alert on L |
|---|---|---|---|---|
| 0.5.0 | 0.64, 0.55, 0.55 | 32.6, 32.4, 34.9 | 8.3, 8.4, 8.2 | 6.6, 6.9, 6.3 |
| `48b7b82f` | 0.59, 0.59, 0.61 | 33.5, 34.4, 35.6 | 9.5, 9.6, 10.2 | 8.1, 7.0, 7.8 |

The stalls' ranges overlap, though the new code was slower on L in every pair, by 0.7 to 2.1 ms. The alert is 1.2 to 2.0 ms later on S, and 0.1 to 1.5 ms on L. The cause was not looked for.

## The fixes after `b4ebbfcf`

`b4ebbfcf` and `0412d708` ran alternately on one idle machine of 32 cores, three times each, with the steps and periods of [the manual's method](../docs/performance.md#method).
No run was left out. Every answer was right, and no step was skipped. The last result's delay was not kept.

| | Stall on S | Stall on L | Alert on S | Alert on L | Workers on S, MB | Workers on L, MB |
|---|---|---|---|---|---|---|
| `b4ebbfcf` | 0.68, 0.55, 0.62 | 33.0, 31.8, 35.4 | 7.9, 7.9, 8.1 | 7.8, 7.1, 7.7 | 1,170, 1,170, 1,170 | 4,986, 5,142, 4,991 |
| `0412d708` | 0.56, 0.57, 0.64 | 35.1, 30.3, 33.7 | 8.2, 8.4, 8.9 | 7.6, 7.1, 7.8 | 1,189, 1,186, 1,189 | 5,004, 5,058, 5,036 |

The stalls' ranges overlap. On S the alert was 0.3 to 0.8 ms later in each pair, and the workers held under 2% more. The ranks of S held 575 MB, against 1,108.

## As 0.7.0

The same comparison with `da001595`, after one round of warming up. Only the recorder has changed since. No run was left out, every answer was right, and no step was skipped.
The host was busy. In the two minutes of each round, the cores waited 11, 22 and 10 s for it under `b4ebbfcf`, and 6, 22 and 25 s under the new code.

| | `b4ebbfcf` | `da001595` |
|---|---|---|
| Stall on S | 0.82, 1.08, 0.78 | 0.67, 0.70, 0.85 |
| Stall on L | 39.5, 38.2, 35.2 | 37.3, 35.6, 44.2 |
| The worst stall on S | 3.4, 6.6, 8.2 | 7.5, 3.0, 3.2 |
| The worst stall on L | 44, 61, 43 | 40, 42, 67 |
| Alert on S | 9.0, 11.3, 9.1 | 20.2, 8.6, 8.6 |
| Alert on L | 7.8, 8.2, 7.4 | 7.8, 8.0, 12.7 |
| Last result on S | 37.7, 38.6, 35.2 | 40.1, 39.7, 39.3 |
| Last result on L | 388, 470, 399 | 439, 574, 574 |
| GB/s for each worker core on L | 1.10, 0.97, 1.08 | 0.91, 0.82, 0.76 |
| A rank's background CPU time on L | 23, 23, 21 | 25, 26, 30 |
| With `buffer`: stall on S | 0.43, 0.26, 0.32 | 0.31, 0.41, 0.47 |
| With `buffer`: stall on L | 0.22, 0.24, 0.22 | 0.27, 0.30, 0.34 |
| With `buffer`: alert on L | 277, 278, 276 | 375, 372, 354 |

The ranges of the default stall and of the alert overlap. **On L the last result is 13% to 44% later in each pair, and a worker's core does 15% to 30% less.** On S it is 3% to 12% later.
The tags on the links had cost the last result 8% to 18% by themselves. The rest was not traced.

`tailrace plan` asks 12.5 GB of each of Halden's 256 workers, where `b4ebbfcf` asks 12.4.
