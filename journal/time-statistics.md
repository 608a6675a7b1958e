# An average's error comes from 16 to 32 batches, and only once each lasts ten correlation times

## The problem

A physicist's daily result is a flux with an error bar, and a run that stops once that is small. Turbulence is correlated in time, so the plain standard error is far too small.
The state must be bounded, and the steps may be uneven. A stop uses the very first error that is small enough, so an estimate that is right on average may still be wrong when it matters.

## What was tried

[The script](time-statistics.py) has 3,000 series of each kind, of 16,384 steps. The figures are the percent whose true mean lay within two errors: at a series' first error, and then over all its errors. 95.4 would be right.
"Widened" multiplies the batches' variance by (1 + r) / (1 - r), where r is the correlation of neighbouring batches, and by Student's factor for their number.

| Least batches, correlation times in one | White | Decay in 3 steps | In 20 steps | Two time scales | Bursts | First error, in steps, for the decay in 20 |
|---|---|---|---|---|---|---|
| 32, 5, as a review had proposed | 89, 94 | 90, 94 | 91, 93 | 74, 85 | 85, 91 | 4,096 |
| 16, 5 | 86, 93 | 87, 93 | 88, 92 | 72, 85 | 80, 90 | 1,536 |
| 16, 5, widened | 93, 96 | 92, 95 | 93, 95 | 81, 91 | 88, 93 | 2,048 |
| **16, 10, widened** | 95, 96 | 94, 95 | 95, 95 | 86, 93 | 92, 94 | 4,096 |
| 32, 5, widened | 94, 96 | 94, 95 | 94, 95 | 85, 92 | 91, 94 | 4,096 |
| 32, 10, widened | 95, 96 | 95, 95 | 94, 94 | 90, 93 | 93, 94 | 8,192 |

Damped waves were covered 97 to 99% of the time by every rule.

I first built "16, 5, widened", and its test showed errors within the first 20 correlation times of a few series among 2,000. The chosen rule is as early as the review's, covers better, and needs half of the memory.
No rule sees a weak slow part before the run is long beside it, which is the column for two time scales.

Blocking by levels would take about 20 arrays in place of 32, but needs four kinds of running sum. It was not built.

## The state

It keeps the mean up to the end of each batch, and not the batches' own means. Merging in pairs is then taking every second entry, and an interval that holds several ends needs no special case.
That array changes only when a batch ends, which happens ever more rarely.

## Cost

These are CPU ms for a step, through `evaluate` on one busy core, for 96 steps of 524,288 float32 values. A single number costs 0.5 to 0.7 ms in each case, which is the cost of any step there.

| | Tailrace | NumPy or SciPy, on all steps at once |
|---|---|---|
| `time_average(where=)` | 3.5 to 3.8 | |
| `time_statistics`, if the first batch is one interval | 130 | 1.7 to 7.5 for mean and variance alone |
| The same, if it is four intervals | 57 | |
| `spectrum(length=16)` | 48 to 68 | 49 to 64 |
| `lag(1, exact=True)` | 0.7 to 1.0 | |

So `time_statistics` of a large field was slow in its first hundreds of steps, since each batch's end copied all 32 arrays, and sent them to the standby. Later steps were not timed.

Large means now lie in segments of their own (`844b832c`), so a batch's end adds one. The spread is computed a tile at a time. A saved state still has the plain array, and no bit of a result has changed, also across a worker's death.
These are CPU ms a step for the same field, on a busy Xeon, with old and new in turns or side by side.

| | Before | After |
|---|---|---|
| `evaluate`, 160 steps, under `cProfile` | 69, 67, 67 | 32, 31, 34 |
| Two workers, 140 steps, with their second copies and ticks | 116, 108 | 74, 70 |

Computing the variance by tiles gained nothing (6.1 against 6.6), nor did carrying the mean and the variance as blobs (74 against 73). The spread still reads all batches at each end, which is 80 ms.
Each segment costs some Python on every step, so means of up to 1 MiB stay in one. That cost was not timed.

## The spectrum and the exact lag

A spectrum is a window, a transform and a scan that adds up. So it gets its rule for gaps from the window, and is `warmup` between two segments.
Its frequencies depend on the times, which no compiler knows. They are an item of the value, which tables turn into the axis' coordinates.

`lag(k, exact=True)` waits for a window of `k + 1` times. It is therefore `warmup` if any step between is missing, even if the step `k` back was used.
