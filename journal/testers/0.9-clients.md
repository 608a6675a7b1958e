# The clients and connectors, at `cb506f52`

The tester is a model. It had four cores of a busy machine for 40 minutes.

## Finds

| Bug | Harm | What |
|---|---|---|
| 10052 | wrong | The engine gives a step without `time` its number for a time, among true times. |
| 10050 | untold | `--notify` calls a sound alert on a spectrum blind, and that hides a true `blind`. |
| 10051 | untold | `--notify` sends neither `fired` nor `blind` for results that it has missed. |

## What held

- **Sums from Python.** About 50 random runs on one or two ranks mixed five types, seven layouts, `buffer`, `wants`, several blocks, `buffer_bytes` down to one step, forks, one core, a held GIL, legs, new and cancelled jobs, and killed or paused workers. Many made sums on the ranks. Every checked result matched NumPy, and no put took over 0.15 s.
- **Reductions.** About 1,300 random expressions on 13 types, with NaN, infinities and subnormals, were held against NumPy on a cluster. Eleven differed, each at an overflow or in the rounding of a constant's variance.
- **Sums from C.** Six runs had floating-point traps, upward rounding, `-Ofast`, forks, a timer's signals, a second bridge, or an exit without `close`. All values matched to the bit.
- **A rank's memory** did not grow through 14 legs with sums. It passed its limit only as a job started, which is bug 507.
- **Analyses.** The PCA matched an SVD on 19 hard kinds of data at four widths, and a Jacobi SVD in 800 random cases with scales up to 40 orders apart. `spectrum` matched SciPy in 70 cases. Time averages and derivatives were right in 14 live runs whose times went back, apart from bug 8013.
- **`--notify` and `--on-alert`** told each firing once in 21 runs with legs, strides, slow alerts, replacements, and killed or paused workers, schedulers and watchers. Thirteen further runs, with long strides, slow or bursty simulations and paused watchers, gave no false notice.
- **The engine under Open MPI 5.0.10** served a Fortran program on two ranks, with ghost cells, particles and local values. It held with a file for each step, appends, a launch of two programs, two launches at once, `MPI_Abort`, `error stop` and `StopSignal`.
- **`replay`** gave the highest priority every step in about 30 runs with faults, time slices and new jobs.

## Leads

- With 300 series of each kind, two errors of `time_statistics` covered the truth at a stop in 93% or more for most kinds. They covered 78% for white noise with a weak and slow part, 84 to 86% for lognormal series, and 86% for the earliest 35 stops of a correlated series. The manual admits only the first.
- `time_statistics` gives a finite error while a tiny oscillation grows exponentially, and none for at least 3,000 steps after one large spike at the start.
- By reading, a watcher that is paused while a status is on its way dates that status by its waking, and could send a false `stalled`.
- By reading, a `watch` that starts while an alert is firing takes the next step for a new firing.
- Not tried: the C++ wrapper, Fortran's own module with sums, openPMD or a pool through the engine, and the sketch.
