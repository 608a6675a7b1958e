# The baseline

Commit **c3137eb** is the baseline: the first on which the main job ran from ranks to checked results, through faults,
with no tuning. It already has the final architecture.

Its first figures, from `python -m benchmarks.live --pin --shape S --period 0.5` and `--shape L --period 3`, one run each
on a 32-core Xeon with a load average of 5 to 55 from other work. Times are medians in ms.

| | S | L |
|---|---|---|
| Stall, `wait=False` | 0.86 | 71 |
| Bare copies at the same time | 0.37 | 44 |
| Stall, waiting | 10.7 | Every put was `pending`. |
| Last put to alert, `wait=False` | 12.9 | 289 |
| GB/s for each worker core | 0.57 | 1.19 |
| Steps a second without a skip | 39 | |
| Scheduler's messages a step | 7.4 | 16.5, heartbeats for 3 s included |

[docs/performance.md](../docs/performance.md) has today's figures.

The baseline is not safe to use: it has the defects listed in [recovery.md](recovery.md) as found by review.
