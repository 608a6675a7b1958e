# An average's error comes from 16 to 32 batches, and only once they can be trusted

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

## The stop on convergence

That rule was judged only at the batches' ends, on even times, and at a series' first error. The manual's stop looks at every step, and it fired falsely: [8301](bugs/8301-one-long-interval-gives-a-tiny-error.md), [8302](bugs/8302-an-instability-passes-for-convergence.md) and [8020](bugs/8020-errors-cover-too-seldom-at-a-stop.md). The rules are now these.

| Rule | Why |
|---|---|
| Batches merge until one is as long as the longest interval. | An interval is one sample. This needs no new state. |
| What the open batch has moved the mean by is added to the error in full. | Mean, variance and error then cover the same steps. |
| No error on a step that is over four standard deviations out. | A growth shows there long before it shows in a batch. |
| No error until the independent samples are ten times the kurtosis. | That ratio is about the number of bursts behind the variance. A series in a lull has a low mean and a small error together. |
| A batch lasts 16 correlation times, by the plain estimate. The error allows for one standard deviation of the batches' variance. | A stop picks the moment when that estimate is low. The margin depends on the count alone, so `correlation_time` is free of it. |
| A constant series has no error. | It may be waiting for its first event. |

They were chosen in a NumPy model, with 700 to 1,500 series of each of 17 families. These are the percent covered at the first stop at 5%. All rows but the first have the second and third rule.

| Option | Two time scales | Log-normal | Rare bursts on a slow background | Frequent bursts on one |
|---|---|---|---|---|
| Release 0.8.0 | 85 | 93 | 69 | 50 |
| Plain estimate, 10 correlation times, Student's factor | 80 | 93 | 79 | 82 |
| 12 correlation times, a wider margin | 87 | 94 | 82 | 87 |
| The same, unless one batch has half of the variance | 87 | 94 | 82 | 88 |
| 16 correlation times, unless the batches are skewed | 88 | 94 | 82 | 91 |
| Widened by the batches' likeness and skewness | 92 | 94 | 77 | 94 |
| 12 correlation times, and ten bursts by the steps' kurtosis (twice as many steps) | 87 | 96 | 95 | 96 |
| 16 correlation times, the widest margin, and 32 bursts (the same) | 92 | 96 | next to none stopped | 95 |

I first expected the batches' own shape to show bursts, which would have needed no new state. But 16 values say too little about a tail. The kurtosis is a further array, which is optional so that older states resume.

[A second script](time-statistics-stops.py) then ran the real code once, on families that had played no part in the choice. Each has 600 series of 12,000 steps.

| Stationary family | Stopped, 0.8.0 | Covered then | Stopped, now | Covered then | Covered on all steps |
|---|---|---|---|---|---|
| damped waves | 100% at step 3694 | 95% | 100% at step 4255 | 97% | 98% |
| smooth | 100% at step 2048 | 95% | 100% at step 2318 | 96% | 97% |
| telegraph | 100% at step 2103 | 89% | 100% at step 2944 | 96% | 98% |
| three time scales | 100% at step 512 | 90% | 100% at step 640 | 92% | 96% |
| squared | 98% at step 5120 | 94% | 98% at step 6338 | 97% | 97% |
| a product, as of a flux | 100% at step 2048 | 94% | 100% at step 2674 | 97% | 97% |
| Student's, 3 degrees | 100% at step 276 | 95% | 100% at step 352 | 97% | 98% |
| on and off | 100% at step 3327 | 88% | 100% at step 3861 | 97% | 97% |
| log-normal pulses | 99% at step 4787 | 87% | 88% at step 6144 | 95% | 95% |
| rare equal pulses | 100% at step 1818 | 74% | 100% at step 3852 | 98% | 98% |
| rare dips | 100% at step 1970 | 74% | 98% at step 5266 | 96% | 98% |
| very rare pulses | 97% at step 2048 | 58% | 3% at step 4096 | 19% | 15% |
| Poisson times | 100% at step 1116 | 94% | 100% at step 1175 | 97% | 97% |
| Pareto times | 100% at step 798 | 94% | 100% at step 1030 | 96% | 97% |
| stalls | 100% at step 10 | 7% | 100% at step 3100 | 97% | 96% |
| slower outputs | 100% at step 685 | 83% | 100% at step 807 | 96% | 97% |

| Growth | Stops once it exceeds four standard deviations, 0.8.0 | Now |
|---|---|---|
| fast mode | 594 | 0 |
| slow mode | 600 | 0 |
| overstable wave | 600 | 0 |
| blow-up | 600 | 1 |
| jump | 327 | 0 |
| power | 2 | 0 |
| drift | 0 | 0 |

Of the 16 series with very rare pulses that stopped, 14 had had no pulse yet, which no rule can foresee. The other two were covered.
The one stop in a blow-up is of a series that had converged 950 steps before it began, on a step that noise kept within four standard deviations.

## Skewed series and growing waves

A tester then found [11300](bugs/11300-errors-of-skewed-series-cover-too-seldom.md) and [11301](bugs/11301-a-growing-wave-passes-for-convergence.md).
If N like bursts make up the variance, the excess kurtosis is the independent samples over N, and one burst has moved the mean by the standard error over √N. That share is also about the skewness of the mean. Call it a. The rule of ten bursts keeps it under 0.32.

The options were tried in a NumPy model, with 2,000 series of 16,000 steps for each of eight families. These are the percent covered at the first error. A log-normal family is named by the standard deviation of its logarithm.

| Option | 1, correlated | 1.5, correlated | 1.5, white | 2, white | Median stop at 5% for the first |
|---|---|---|---|---|---|
| As before | 94 | 89 | 88 | 76 | 3,942 |
| Wait for 20 bursts | 94 | 91 | 89 | 76 | 4,096 |
| Wait for 40 | 95 | 86 | 91 | 72 | 7,168 |
| The kurtosis widens the margin for the batches' variance | 95 | 92 | 90 | 79 | 4,352 |
| The score interval, a + √(1 + a²), which is about one more burst | 97 | 95 | 94 | 84 | 5,896 |
| The same with 2a, which is about two more | 99 | 97 | 97 | 91 | 7,682 |

I expected that waiting for more bursts would do. It does not, since the series that pass such a test first are those whose large bursts are still to come.
Theory asks for one burst if the skewness is known. But a lull hides the kurtosis too, and a false stop costs more than a late one. So the factor is 1 + 2a, a little less than the last row's.

For a growing wave, a rule by records was weighed on paper: no error while the farthest step so far lies in the last batch. It needs no threshold. But it would leave 4% of all stationary cells without an error for ever, so a stop on a whole profile would never fire.
The recent variance was built instead, since its false alarms die out as the run goes on.

[A third script](time-statistics-skewed.py) ran the real code on new families, with 600 series of 9,000 steps each. These are the percent covered, and the median step of the stop.

| Family | At the first error, before | Now | At a stop at 10%, before | Now |
|---|---|---|---|---|
| Weibull, shape 0.5 | 91 | 99 | 94 at 1,751 | 99 at 3,456 |
| Pareto, index 2.5 | 92 | 99 | 92 at 1,212 | 99 at 1,216 |
| Pareto, index 1.8 | 79 | 94 | 79 at 739 | 94 at 944 |
| gamma, shape 0.2 | 95 | 98 | 96 at 640 | 99 at 1,024 |
| fourth power | 88 | 97 | 97 at 2,560 | 99 at 4,864 |
| product of two energies | 89 | 95 | 94 at 1,806 | 98 at 3,652 |
| log-normal dips | 90 | 98 | 90 at 1,856 | 98 at 1,933 |
| Weibull pulses | 93 | 98 | 93 at 2,176 | 98 at 3,036 |
| changing amplitude | 96 | 99 | 96 at 256 | 99 at 286 |

At a stop at 5% they are covered at 95 to 99%, although for four of them fewer than half stop within the run.

| Growing wave | Series that first stop once it has shown, before | Now |
|---|---|---|
| clean | 518 | 0 |
| clean and slow | 413 | 0 |
| growing as a power | 595 | 0 |
| fast, out of noise | 60 | 0 |
| slow, out of noise | 573 | 0 |

The second script's families are covered at 93 to 100%, but for the very rare pulses, and its growths are as before. The normal ones stop at most 4% later. Rare equal pulses stop at step 6,193 in place of 3,852, and only 38% of the log-normal pulses stop within the run, in place of 88%.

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
