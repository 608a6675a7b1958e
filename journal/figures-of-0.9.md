# The figures of 0.9.0

A helper, which is a model, ran these on one 32-core AMD EPYC virtual machine with Linux 6.18 that ran nothing else. 56 GiB of its memory were written to first.
0.9.0 is `126d5049`, which lacks only the later changes to an epoch and to the clock of a link's lulls. 0.8.0 is `c074f04e`, and the first version `c3137eb`. [Small steps](small-steps-0.9.md) has each change by itself.

```sh
python -m benchmarks.live --pin --shape S --steps 30 --warm 3 --period 0.3
python -m benchmarks.live --pin --shape L --steps 6 --warm 2 --period 2
python -m benchmarks.target --steps 20 --warm 7
python -m benchmarks.wide --ranks 256 --cells 8 8 64 --steps 10 --period 0.7
```

No run is left out. No answer of Tailrace's was wrong, and it skipped no step. Times are in ms, and a cell with two has the median and the worst. "Waited" is the seconds that all cores together waited for their host.

## In turn with 0.8.0

The columns are in the order of the runs.

| | 0.8.0 | 0.9.0 | 0.8.0 | 0.9.0 | 0.8.0 | 0.9.0 |
|---|---|---|---|---|---|---|
| Waited | 1.2 | 3.3 | 1.8 | 2.2 | 0.5 | 1.3 |
| S: the first step's stall | 10 | 9.7 | 8.1 | 8.8 | 10 | 8.9 |
| S: stall | 0.51, 1.5 | **0.68, 3.0** | 0.38, 2.0 | **0.50**, 1.8 | 0.40, 0.85 | **0.49, 2.5** |
| S: bare copy | 0.65 | 0.89 | 0.45 | 0.79 | 0.53 | 0.62 |
| S: background CPU | 0.40 | **0.52** | 0.40 | **0.49** | 0.38 | **0.44** |
| S: alert | 7.1, 9.2 | 4.3, 7.5 | 7.5, 10 | 5.2, 12 | 7.8, 12 | 4.5, 7.0 |
| S: last result | 30, 32 | 21, 25 | 30, 35 | 24, 35 | 29, 37 | 21, 25 |
| S: GB/s a core | 0.51 | **0.43** | 0.46 | **0.39** | 0.50 | **0.43** |
| L: stall | 33, 37 | 33, 39 | 33, 40 | 32, 36 | 34, 36 | 30, 31 |
| L: bare copy | 51 | 55 | 61 | 54 | 58 | 49 |
| L: background CPU | 15 | 15 | 16 | 16 | 14 | 14 |
| L: alert | 6.6, 7.6 | 6.6, 7.0 | 6.9, 7.7 | 7.0, 7.5 | 6.3, 6.8 | 6.1, 7.4 |
| L: last result | 312, 370 | 326, 349 | 319, 360 | **360, 409** | 284, 343 | 281, 298 |
| L: GB/s a core | 1.33 | 1.30 | 1.23 | 1.29 | 1.43 | 1.50 |
| Target: stall | 35, 51 | 38, 48 | 34, 47 | 32, 47 | 34, 45 | 33, 55 |
| Target: alert | 9.3, 27 | 9.6, 24 | 9.1, 32 | 8.5, 26 | 10, 25 | 8.2, 29 |
| Target: last result | 673, 1,057 | 693, 1,022 | 687, 1,010 | 632, 914 | 640, 926 | 677, 1,025 |
| Target: the workers' CPU seconds | 9.8 | 10.1 | 10.0 | 9.3 | 9.2 | 9.6 |
| Of those, the stores' | 5.4 | 5.6 | 5.5 | 5.2 | 5.1 | 5.3 |
| Target: the ranks' CPU seconds | 3.7 | 3.7 | 3.6 | 3.4 | 3.5 | 3.4 |
| Target: the workers' memory in GB | 45 | 45 | 45 | 45 | 45 | 45 |
| Small ranks: stall | 0.25, 0.35 | 0.22, 2.1 | 0.43, 3.2 | 0.20, 1.6 | 0.26, 3.1 | 0.35, 0.54 |
| Small ranks: alert | 17, 20 | 14, 20 | 15, 24 | 16, 23 | 16, 26 | 16, 24 |
| Small ranks: last result | 98, 122 | 85, 110 | 101, 116 | 73, 92 | 89, 102 | 81, 115 |
| Small ranks: the workers' CPU seconds | 0.47 | 0.43 | 0.48 | 0.38 | 0.40 | 0.42 |
| Of those, the stores' | 0.30 | 0.26 | 0.30 | 0.23 | 0.25 | 0.25 |
| Small ranks: the ranks' CPU seconds | 0.52 | 0.52 | 0.46 | 0.42 | 0.41 | 0.46 |

L and the target are as they were, within the noise. The small ranks' CPU time is about a tenth lower, with ranges that overlap.

### What is worse on S

**In all three pairs, S's stall is 0.1 to 0.2 ms higher, a rank's background CPU time a fifth higher, and the workers' CPU time a sixth higher. The cause was not traced.**

- The bare copies of the same runs, which do not use Tailrace, were slower too. The stall was 76, 63 and 79% of them, against 0.8.0's 78, 84 and 75%. So the host's speed may explain the ranks' two figures. But that it did so in three pairs of three is suspect.
- The summaries' shorter pause is the obvious candidate for the stall. With the pauses taking turns within a run, [it changed nothing](small-steps-0.9.md#the-pauses): 0.54 and 0.52, against 0.53 and 0.53. That test would miss an effect that lasts into the next step.
- The workers now keep both cores busy, start threads for smaller scans, and get the summaries in more batches. Each may cost CPU time. The grants have changed as well. No run of S timed these apart for their CPU time.

On a busy Xeon, a quarter of S showed no rise. `af3569fd`, which is before the changes for small steps, `123b07a5` and `126d5049` had stalls of 0.24, 0.23 and 0.24, and their worker took 44, 39 and 39 ms a step.
Those are single runs, since nine others, with all of 0.8.0's, gave no figures within their limit of 25 s.

The next run to make is S with `c074f04e`, `af3569fd`, `8494023a` and `126d5049` in turn.

## Beside SST and the first version

Each ran straight after 0.9.0's run of that shape, with the same options and cores. SST had preload off. Each cell has the three runs in order.

| | Stall | Worst stall | Bare copy | Alert | Last result | Worst last result | GB/s a core |
|---|---|---|---|---|---|---|---|
| S, 0.9.0 | 0.68, 0.50, 0.49 | 3.0, 1.8, 2.5 | 0.89, 0.79, 0.62 | 4.3, 5.2, 4.5 | 21.4, 24.2, 21.3 | 25, 35, 25 | 0.43, 0.39, 0.43 |
| S, SST | 1.0, 1.4, 1.1 | 4.4, 3.9, 4.8 | | | 18.0, 18.9, 16.9 | 56, 59, 57 | |
| S, first version | 16, 18, 15 | 21, 21, 19 | 0.65, 0.74, 0.59 | 5.9, 5.8, 4.7 | 11, 14, 10 | 18, 20, 20 | 0.42, 0.40, 0.44 |
| L, 0.9.0 | 33, 32, 30 | 39, 36, 31 | 55, 54, 49 | 6.6, 7.0, 6.1 | 326, 360, 281 | 349, 409, 298 | 1.30, 1.29, 1.50 |
| L, SST | failed, 108, 105 | 116, 115 | | | 1,055, 863 | 1,071, 968 | |
| L, first version | 69, 68, 123 | 180, 97, 180 | 58, 57, 47 | 298, 294, 202 | 476, 454, 351 | 589, 520, 467 | 0.98, 0.99, 1.06 |

**On S, SST's median is ahead in every run, by 3.4 to 5.3 ms.** It was about 12 ahead of 0.8.0's. Its worst step is later than ours.
In the failed run SST's driver reported that no step was published. Its logs were not kept, so the fault may be the driver's.

The top rate, `buffer`, the 64 ranks of the diagnostics, the full width and the long runs were not timed again. [Their figures](figures-of-0.8.md) are 0.8.0's.
