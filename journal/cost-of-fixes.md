# What the fixes of 0.6.0 cost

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
