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
