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

**In all three pairs, S's stall is 0.1 to 0.2 ms higher, a rank's background CPU time a fifth higher, and the workers' CPU time a sixth higher.** [Eight more rounds](#eight-more-rounds-of-s) found much smaller gaps. This is what we thought before them:

- The bare copies of the same runs, which do not use Tailrace, were slower too. The stall was 76, 63 and 79% of them, against 0.8.0's 78, 84 and 75%. So the host's speed may explain the ranks' two figures. But that it did so in three pairs of three is suspect.
- The summaries' shorter pause is the obvious candidate for the stall. With the pauses taking turns within a run, [it changed nothing](small-steps-0.9.md#the-pauses): 0.54 and 0.52, against 0.53 and 0.53. That test would miss an effect that lasts into the next step.
- The workers now keep both cores busy, start threads for smaller scans, and get the summaries in more batches. Each may cost CPU time. The grants have changed as well. No run of S timed these apart for their CPU time.

On a busy Xeon, a quarter of S showed no rise. `af3569fd`, which is before the changes for small steps, `123b07a5` and `126d5049` had stalls of 0.24, 0.23 and 0.24, and their worker took 44, 39 and 39 ms a step.
Those are single runs, since nine others, with all of 0.8.0's, gave no figures within their limit of 25 s.

### Eight more rounds of S

**The rise of 0.1 to 0.2 ms did not come back: the stall was 0.44 ms, against 0.8.0's 0.43. The workers do take 7% more CPU time, and the wakings on other cores are the cause.**

Four variants ran on another idle machine of the same kind. Each had every place in a round twice, and a round's runs had the same data. No answer was wrong, and no step was skipped.

```sh
python -m benchmarks.live --pin --shape S --steps 24 --warm 3 --period 0.25 --seed ROUND
```

- 0.9.0 is `10546c34` here.
- "Late summaries" is that without `bfb788fd`: `pause_before_summaries` always returns 3 ms.
- "Plain wakings" is that without `123b07a5`: `find_cores` always returns false, and a scan takes a thread for each 8 MB.

| | Variant | Median | Rounds 1 to 8 |
|---|---|---|---|
| Stall | 0.8.0 | 0.43 | 0.40, 0.45, 0.41, 0.44, 0.42, 0.43, 0.49, 0.43 |
| | 0.9.0 | 0.44 | 0.44, 0.49, 0.43, 0.42, 0.49, 0.44, 0.51, 0.43 |
| | Late summaries | 0.40 | 0.35, 0.40, 0.51, 0.38, 0.39, 0.38, 0.41, 0.50 |
| | Plain wakings | 0.45 | 0.50, 0.43, 0.43, 0.45, 0.47, 0.43, 0.45, 0.45 |
| Worst stall | 0.8.0 | 1.19 | 0.85, 0.65, 1.74, 2.32, 0.73, 2.43, 1.34, 1.03 |
| | 0.9.0 | 1.92 | 1.16, 2.44, 1.80, 0.95, 1.43, 2.04, 2.51, 2.03 |
| | Late summaries | 1.57 | 1.05, 0.97, 2.52, 2.03, 2.31, 1.10, 0.81, 2.53 |
| | Plain wakings | 2.25 | 2.21, 2.16, 2.29, 0.82, 2.91, 0.63, 2.49, 2.47 |
| Bare copy | 0.8.0 | 0.52 | 0.51, 0.52, 0.52, 0.52, 0.56, 0.46, 0.57, 0.50 |
| | 0.9.0 | 0.56 | 0.59, 0.44, 0.59, 0.57, 0.55, 0.46, 0.58, 0.44 |
| | Late summaries | 0.54 | 0.43, 0.55, 0.56, 0.52, 0.46, 0.44, 0.58, 0.58 |
| | Plain wakings | 0.58 | 0.56, 0.59, 0.55, 0.59, 0.53, 0.68, 0.50, 0.61 |
| Background CPU | 0.8.0 | 0.43 | 0.44, 0.47, 0.45, 0.42, 0.41, 0.44, 0.41, 0.42 |
| | 0.9.0 | 0.46 | 0.51, 0.46, 0.44, 0.48, 0.46, 0.45, 0.46, 0.46 |
| | Late summaries | 0.45 | 0.45, 0.43, 0.43, 0.44, 0.48, 0.45, 0.45, 0.47 |
| | Plain wakings | 0.45 | 0.45, 0.44, 0.45, 0.45, 0.47, 0.45, 0.44, 0.44 |
| Alert | 0.8.0 | 7.5 | 7.6, 7.4, 7.2, 7.3, 7.2, 7.5, 7.8, 7.7 |
| | 0.9.0 | 4.7 | 4.9, 4.5, 4.7, 4.6, 4.6, 4.7, 4.8, 5.2 |
| | Late summaries | 7.2 | 7.1, 8.0, 7.1, 7.0, 7.5, 7.5, 7.0, 7.3 |
| | Plain wakings | 5.0 | 4.7, 4.9, 5.0, 4.9, 5.2, 4.9, 5.1, 6.0 |
| Last result | 0.8.0 | 30.1 | 31.9, 30.0, 29.6, 29.0, 29.2, 30.3, 31.4, 30.1 |
| | 0.9.0 | 21.7 | 22.7, 21.4, 21.9, 21.4, 20.5, 21.6, 22.8, 22.9 |
| | Late summaries | 24.2 | 22.4, 24.7, 24.0, 23.1, 24.8, 24.4, 23.3, 24.9 |
| | Plain wakings | 27.2 | 26.8, 26.5, 27.8, 26.9, 29.2, 26.7, 27.6, 28.3 |
| The workers' CPU, a step | 0.8.0 | 140 | 148, 133, 142, 139, 133, 136, 145, 143 |
| | 0.9.0 | 149 | 151, 149, 148, 144, 147, 149, 159, 152 |
| | Late summaries | 144 | 141, 152, 146, 142, 163, 142, 142, 160 |
| | Plain wakings | 137 | 136, 130, 139, 133, 149, 142, 135, 147 |

The cores waited 1.2 to 1.8 s for their host in a round, and 5.5 s in the last. Time ran out in a ninth round after 0.8.0's run, which had a stall of 0.44, a bare copy of 0.52, a last result of 31.6 and 149 of the workers' CPU.

| The stall, round by round | Mean difference | Its 95% interval, by Student's t | Rounds in which it was higher |
|---|---|---|---|
| 0.9.0 less 0.8.0 | 0.02 | 0.00 to 0.05 | 6 |
| 0.9.0 less late summaries | 0.04 | -0.02 to 0.10 | 6 |
| 0.9.0 less plain wakings | 0.01 | -0.03 to 0.04 | 4 |
| Both variants with early summaries, less both with late ones | 0.03 | -0.01 to 0.07 | 6 |

- Neither change raises the stall beyond the noise, so both stay. The three pairs above had slower bare copies in 0.9.0's runs, which points to the host.
- **The earlier summaries are not cleared.** The runs lean towards a cost of 0.03 or 0.04 ms, and cannot tell that from none. They gain the alert 2.5 ms, and the last result as much. About 30 rounds would settle it.
- The workers' CPU time was above 0.8.0's in all eight rounds, and with plain wakings it is back at 0.8.0's. The wakings and the further threads were not timed apart. Together they gain the last result 5.5 ms.
- A rank's background CPU time is about 0.03 ms higher, with ranges that overlap.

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
