# The figures of 0.7.0

## Method

The manual's figures came from many commits, so we measured the frozen source, `d6961401`, with [the manual's commands](../docs/performance.md#method). Fixes that came later, from bug 3582 on, are not in these runs.
We used three 32-core AMD EPYC virtual machines of CPU family 25, which ran nothing else, and first wrote to 48 GiB or more of each one's memory.

| Machine | What ran in turn | Seconds that the cores waited for the host, in each round |
|---|---|---|
| A | 0.6.0 (`082635d1`) and SST | 2, 1, 2 |
| | 0.7.0 | 0, 1, **42** |
| B | The baseline (`c3137eb`) | **36, 26**, 8 |
| | 0.7.0: `buffer`, the time average and the target | **186, 70**, 2 |
| C | One run of each other benchmark, several side by side | 3 at most |

No run was left out or repeated, and no answer was wrong. The baseline did not run beside the default runs of 0.7.0, and its top rate was not sought.

## Every run

Each cell has the three runs in order. Times are medians in ms, unless they say "worst". With 7 to 40 steps in a run, the 99th percentile is nearly the worst step, so only that is given.

| S | 0.7.0 | 0.6.0 | Baseline | SST | 0.7.0 with `buffer` |
|---|---|---|---|---|---|
| Stall | 0.52, 0.58, 0.55 | 0.50, 0.53, 0.60 | 23, 20, 17 | 2.2, 1.5, 1.7 | 0.32, 0.43, 0.26 |
| Worst | 1.65, 1.44, 1.09 | 1.25, 1.11, 1.99 | 40, 41, 25 | 3.9, 4.0, 4.9 | 1.9, 8.8, 0.74 |
| Alert | 6.9, 8.6, 7.1 | 9.9, 8.3, 11.7 | 7.5, 6.4, 6.5 | | 23, 24, 23 |
| Worst | 7.4, 14, 8.1 | 19, 9.9, 33 | 19, 16, 9.9 | | 91, 34, 29 |
| Last result | 28.1, 29.4, 27.8 | 32.6, 29.5, 33.7 | 12.7, 12.4, 12.8 | 15.0, 16.3, 16.8 | 30, 33, 30 |
| Worst | 32, 32, 34 | 36, 33, 41 | 27, 27, 15 | 61, 20, 56 | 112, 42, 33 |
| GB/s a core | 0.44, 0.39, 0.41 | 0.39, 0.47, 0.37 | 0.33, 0.34, 0.36 | | 0.34, 0.34, 0.36 |
| A rank's threads | 1.75, 1.97, 1.83 | 2.29, 1.98, 2.43 | | | 2.1, 2.1, 2.1 |
| First stall | 5.7, 6.2, 7.0 | 6.3, 4.7, 6.8 | | | 11, 11, 9.8 |
| Bare copies | 0.51, 0.52, 0.55 | 0.62, 0.53, 0.51 | 1.15, 0.58, 0.55 | | 0.64, 0.50, 0.67 |
| Filling the buffer | | | | | 0.81, 0.82, 0.72 |
| The scheduler's CPU | 7.5, 7.5, 6.3 | 5.6, 4.4, 6.3 | 3.8, 3.8, 3.1 | | 8.8, 8.7, 8.8 |
| Median MB: all ranks, largest worker, scheduler | 563, 314, 49 | 833, 261, 31 | 1,713, 151, 28 | | 564, 314, 49 |
| Top rate | 55, 55, 60 | 65, 65, 55 | | 55, 50, 55 | |
| Steps skipped of 480, at 80 a second | 123, 127, 142 | 90, 73, 108 | | | |

| L | 0.7.0 | 0.6.0 | Baseline | SST | 0.7.0 with `buffer` |
|---|---|---|---|---|---|
| Stall | 34, 30, 33 | 31, 33, 32 | 60, 61, 63 | 106, 104, 103 | 0.33, 0.20, 0.24 |
| Worst | 41, 33, 34 | 38, 35, 35 | 99, 121, 78 | 129, 114, 110 | 1.2, 0.69, 0.35 |
| Alert | 6.6, 6.5, 12.1 | 7.6, 6.4, 9.7 | 334, 333, 295 | | 240, 214, 196 |
| Worst | 20, 13, 16 | 13, 7.9, 11 | 465, 428, 355 | | 457, 296, 253 |
| Last result | 319, 317, 387 | 331, 278, 286 | 575, 588, 516 | 912, 824, 893 | 461, 429, 348 |
| Worst | 401, 484, 428 | 381, 303, 317 | 709, 697, 607 | 958, 984, 935 | 540, 515, 441 |
| GB/s a core | 1.38, 1.30, 1.23 | 1.37, 1.55, 1.53 | 0.86, 0.78, 0.85 | | 0.99, 1.07, 1.19 |
| A rank's threads | 16.7, 16.4, 17.8 | 13.0, 12.1, 12.4 | | | 21, 20, 18 |
| First stall | 32, 31, 35 | 35, 30, 34 | | | 16, 20, 9.9 |
| Bare copies | 53, 49, 45 | 49, 59, 49 | 47, 53, 49 | | 54, 52, 53 |
| Filling the buffer | | | | | 51, 47, 54 |
| The scheduler's CPU | 30, 31, 34 | 21, 17, 20 | 13, 14, 13 | | 40, 39, 34 |
| Median MB: all ranks, largest worker | 6,245, 2,498 | 6,244, 2,502 | 6,394, 1,652 | | 6,245, 2,499 |

| 32 ranks of 64 kB, at 20 steps a second | 0.7.0 | 0.6.0 |
|---|---|---|
| Stall | 0.16, 0.19, 0.36 | 0.24, 0.24, 0.23 |
| Worst | 0.42, 0.24, 2.9 | 0.72, 0.95, 0.91 |
| Alert | 13, 13, 19 | 22, 20, 22 |
| Worst | 23, 21, 34 | 41, 30, 36 |
| Last result | 17, 17, 24 | 24, 23, 26 |
| A rank's threads | 0.77, 0.77, 1.12 | 1.64, 1.59, 1.59 |
| Top rate | 112, 112, 90 | 49, 56, 56 |

These are the three runs of the target, with times in ms.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Steps of 20 that the alert got | 20 | 20 | 20 | 20 |
| Those that the nine other jobs got | 16 | 19 | 20 | 20 |
| The workers' CPU seconds a step | 15.2 | 14.0 | 11.7 | 8 |
| The alert: median, worst | 166, 770 | 157, 380 | 119, 161 | 1,000 |
| The stall, with all ranks on 16 cores: median, worst | 80, 261 | 72, 112 | 63, 94 | 200 |
| Seconds that the cores waited for the host, in the two minutes that ended with the run | 186 | 70 | 2 | |

Of their 15.2, 14.0 and 11.7 CPU s, the stores took 7.3, 6.6 and 5.3, and the time average's executors 3.6, 3.4 and 2.9.
The last result came after 3.0, 2.4 and 0.76 s, and the workers held 46, 46 and 42 GB.

[The tables below](#the-other-benchmarks) have the runs of machine C. Our limit of 88 s ended two of them early: `languages` in its rows for 48 MB, and `history` before its last two rows.

## Against the goals

**No goal is met whole.** A star marks a figure of 0.6.0 that dates from when the goal was set, and was not measured in turn.

| Measure | 0.6.0 | 0.7.0 | Goal | Verdict, and what stops it |
|---|---|---|---|---|
| One machine of the target | 40% of steps, at 32 CPU s\* | 80, 95 and 100%, at 15.2, 14.0 and 11.7 | All, at 8 | [Missed](all-steps.md#what-stops-the-rest) |
| L: GB/s a core | 1.53 | 1.30 | 2.8 | [Missed](data-path.md#shape-l), and worse in two rounds |
| L: the last result | 286 | 319 | 175 | The same |
| S: the last result | 33 | 28 | 13 | [Missed](control-plane.md#what-stops-it) |
| S: steps a second | 65 | 55 | 120 | [Missed](wakings.md#what-stops-it), and worse in two rounds |
| 64 kB: steps a second | 56 | 112 | 300 | [Missed](wakings.md#what-stops-it), though doubled |
| S: a rank's threads | 2.3 | 1.8 | 0.7 | [Missed](allreduce.md#what-stops-it) |
| Analyses against one fused pass | 4 to 30 times\* | Mean 1.3, histogram 2.1, flux 2.4, gradient 4.0, skewness 5.0, moment 5.5, stencil 6.4 | 3 | Met for three, and [missed for four](chains-in-registers.md#what-stops-the-rest) |
| A `time_average` of 81 MB: the workers' CPU | 465\* | 226, 198, 157 | 120 | [Missed](large-state-path.md#what-stops-the-rest) |
| A solver with an allreduce | | 1.14 ± 0.15% | 0.5% | [Missed](allreduce.md#what-stops-it) |

| What was not to get worse | Verdict |
|---|---|
| The stall | It holds. The ranges overlap on both shapes, for the median and for the worst step. |
| The alert | It is better on S and with 64 kB. On L the median holds, but **the worst step was 4 to 7 ms later in every round**. |
| Recovery | Not measured in turn. The worst wait was 2.8 s, against 3.04 in [an earlier run with seven workers](earlier-figures.md#recovery). Most medians are 0.1 to 0.3 s longer than there. |

On L, a rank's threads also take a third more CPU time, and the worst last result was later in every round. The checksum is the likely cause of the first, and we have no profile of the second.

## A second look at some features

Some of machine C's figures were well above the earlier tables'. So they ran in turn with 0.6.0 on a fourth machine, four at a time on eight cores each. Its host disturbed the first round. Times are in ms.

| | 0.7.0 | 0.6.0 |
|---|---|---|
| `stencil_twice`, 81 MB: CPU | 1,519, 2,034, 1,685 | 2,733, 2,022, 1,918 |
| The same, 8 MB | 361, 315, 229 | 219, 266, 178 |
| `dask_stencil`, 81 MB: CPU | 539, 507, 324 | 503, 394, 392 |
| The same, 8 MB | 101, 91, 50 | 55, 53, 42 |
| `time_average` of `history`, 81 MB: CPU | 269, 258, 246 | Ended after 40 s, 649, 658 |
| Reading a capture of 8 steps of 8 MB | 268, 143, 224 | 105, 116, 129 |
| A peek at a field of 8 MB | 1,075, 500, 704 | 410, 213, 162 |

The time average costs 2.5 times less, and the large stencils about the same. **The small stencils, the capture and the peek were slower in every round**, and we have not looked for the cause.
`dmd` at 81 MB did not end within 40 s on either version. In one run of 0.7.0, it had reached the benchmark's final check by then.

## The full width, once more

These ran in turn on `8d663199`, on an idle machine. The host held the cores back for 195 s during the first run of the bridges. Every answer was right, and no step was skipped.

| Seconds | Goal | Two runs, on earlier commits | Three runs |
|---|---|---|---|
| Compiling ten jobs for 65,536 ranks | 5 | 5.01, 4.73 | 5.69, 4.90, 4.68 |
| The scheduler's longest block | 0.2 | 0.16, 0.14 | 0.23, 0.15, 0.13 |
| 16,384 bridges, until the first step | 10 | 11.1, 9.0 | 13.7, 8.4, 7.8 |
| The same at the restart | 10 | 9.0, 8.9 | 10.5, 7.8, 8.0 |
| The scheduler's slowest answer meanwhile, with its waits for a core | | 0.50, 0.21 | 0.20, 0.26, 0.24 |

So the medians meet each goal, and the first round misses them all.

## The target on a busy host

These ran in turn, to see whether the fix of bug 3585 slows the target. No harm shows, but the host decided the outcome: it held the cores back for 27 to 101 s in each run that ended.
The alert got every step, and every answer was right. One `put` on `d6961401` took 274 ms.

| | Steps of 20 | The workers' CPU seconds a step |
|---|---|---|
| `d6961401` | Ended after 80 s, 14, 13 | None, 16.6, 20.4 |
| `c8649879` | 18, 14, 17 | 13.6, 19.4, 15.5 |

## The other benchmarks

These tables stood in `benchmarks/README.md` until the release of 0.8.0. They lack [the cost of 0.7.0's last fixes](cost-of-fixes.md#as-070).
Unless a section says otherwise, its figures are from one run on a 32-core AMD EPYC virtual machine with Python 3.11 and loopback TCP.
Several benchmarks ran side by side, each on up to eight cores of its own, so they shared the memory's bandwidth.

### A solver with an allreduce

`python -m benchmarks.allreduce --rounds 18`, with the machine to itself.

Twelve ranks each put 4.8 MB for ten jobs. They then sweep 96 MB 42 times, with an allreduce after each sweep, on one core that the bridge's threads share. A step took 0.86 s.

| A step | Median, or mean and standard error |
|---|---|
| Stall | 2.0 ms |
| The background threads' CPU time | 5.5 ms |
| The slowest put, and in each sweep the longest time off the core | 1.14 ± 0.15% |
| How much longer it takes than with the bridge on spare cores | -0.4 ± 1.5%, which is too noisy to tell |

### Languages

`python -m benchmarks.languages --rounds 1 --steps 55`. One rank puts the interior of a float32 array with ghost cells to two workers, and all of it is contracted.
Each stall is the median of 25 puts, with the 95th percentile in brackets. No step was skipped.

| Stall, ms | Python | C | Fortran |
|---|---|---|---|
| 4 KiB, default put | 2.8 (3.8) | 2.7 (3.5) | 1.8 (2.6) |
| 4 KiB, no wait | 0.11 (0.15) | 0.16 (0.25) | 0.09 (0.11) |
| 1 MiB, default put | 2.3 (3.0) | 2.7 (3.6) | 2.9 (4.1) |
| 1 MiB, no wait | 0.18 (0.27) | 0.31 (0.37) | 0.34 (0.41) |

In so small a run, a default put waits up to 10 ms for `accepted`. For 48 MB and for start-up, there are only [earlier figures](earlier-figures.md#languages).
Thousands of ranks importing from one parallel file system have not been tried.

### Recovery

`python -m tests.promises.recovery` gives the longest wait between two results, with small pieces and 20 steps a second. Each fault struck each of four workers in turn, in a cluster with four cores in all.

| Fault | Median (s) | Worst (s) |
|---|---|---|
| Killed | 0.4 | 0.5 |
| Paused | 2.2 | 2.4 |
| Cut off: both ways, outwards, inwards | 2.2, 2.3, 2.4 | 2.4, 2.4, 2.8 |
| Cut off from: the ranks, one peer, the scheduler | 2.0, 2.0, 0.2 | 2.4, 2.1, 0.7 |

The slowest `put` took 0.10 s.

### Costs by size

`python -m benchmarks.scale` has 16 ranks a worker, uneven blocks of about 47 MB, and ten copies of a job with four analyses. It also draws these figures.
The scheduler, one worker, the client and the dashboard are real, and their peers are scripted. Its `--help` says what each row includes.
These are two runs with `--ranks 65536 --watch 5`, on an otherwise idle AMD EPYC virtual machine with 32 cores.
The last row is from one further run. It simulates a whole cluster with one rank a worker, which takes ten minutes.

| | First run | Second run |
|---|---|---|
| Forming a run: the scheduler's CPU, s | 0.51 | 0.51 |
| Forming a run: its longest block, s | 0.09 | 0.09 |
| Compiling the first job, s | 0.57 | 0.56 |
| Compiling all jobs, s | 5.01 | 4.73 |
| Staggered over aligned: an alert | 1.5 | 1.5 |
| Staggered over aligned: a stencil | 2.5 | 2.6 |
| Staggered over aligned: a profile | 1.6 | 1.6 |
| What a worker keeps of a job, MB | 1.83 | 1.83 |
| The last submit: the scheduler's CPU, s | 0.15 | 0.15 |
| An idle tick: the scheduler's CPU, s | 0.0007 | 0.0008 |
| A failover: placements sent, MB | 4.2 | 4.2 |
| A failover: scheduler + worker, s | 0.19 | 0.20 |
| A new scheduler: CPU, s | 0.49 | 0.43 |
| A new scheduler: in and out, MB | 30 | 30 |
| The scheduler's longest block, s | 0.16 | 0.14 |
| A worker's longest block, s | 0.08 | 0.09 |
| Resuming: a worker's CPU, s | 0.22 | 0.25 |
| Resuming: index read by a worker, MB | 0.44 | 0.44 |
| A client's first status, s | 0.29 | 0.21 |
| A later status, s | 0.12 | 0.10 |
| Dashboard: share of time shown up | 1 | 1 |
| A coordinator's links to workers | 47 | |

### Thousands of bridges

All processes share 32 cores of an AMD EPYC virtual machine, and keep them busy. Each cell has one figure for each run.

| `python -m benchmarks.scale.` | Ranks | Until | Seconds | The scheduler's slowest answer, s |
|---|---|---|---|---|
| `forming` | 65,536 scripted, with 50 arrays | All have their directions | 7.6, 4.8 | 0.61, 0.19 |
| `bridges --memory-limit 1800MB --steps 2` | 16,384 real, with ten recipes | The first step is admitted | 13.7, 8.4, 7.8 | 0.20, 0.12, 0.22 |
| The same, at the restart | | | 10.5, 7.8, 8.0 | 0.15, 0.26, 0.24 |

With a step every 10 s, none was skipped through a worker's crash, the scheduler's crash and a restart, and all 80 answers of each run matched NumPy's.
The host held the cores back for 195 s in the first run of `bridges`, and for 3 s at most in the others.
The slowest alerts took 8.7, 6.0 and 4.7 s, after the worker's crash. An answer's time includes the scheduler's and the client's waits for a core.

### Plans

`python -m benchmarks.scale.planning` times `tailrace plan` on the same machine, with Python's bytecode cached. Each cell has two runs.

| Options | Recipes | Ranks | Seconds | CPU seconds |
|---|---|---|---|---|
| `--recipes 1` | 1 | 65,536 | 3.9, 4.1 | 3.6, 3.7 |
| `--ranks 16384` | 10 | 16,384 | 5.3, 5.8 | 6.4, 6.3 |
| | 10 | 65,536 | 8.7, 8.7 | 10.3, 10.2 |

### Restarts

`python -m benchmarks.features.campaign` runs a POD with 8 components of a 17 MB field on 32 ranks and 8 workers, restarts it on 24 ranks, saves it,
and resumes it on 18 ranks and 6 workers. The files lay on a local disk.

| | Afresh | From memory | From files |
|---|---|---|---|
| Until the first step is admitted, s | 0.8 | 1.4 | 1.2 |
| A step, s | 0.2 | 0.6 | 0.6 |

After resuming, a step's time is the median of the first four. Saving two states, 1.6 GB in all, took 0.9 s. A `put` took 0.05 ms, whether or not it marked a checkpoint.

### Redistributions

`python -m benchmarks.features.redistribution --legs 3` deals the blocks out at random, under a recipe with an alert and a time average of the whole field.
These are the median and the worst of three redistributions.
The wait includes the analysis of the three steps before it. Ranks that share a process also share its GIL, which lengthens their calls.

| Ranks | Blocks a rank | Options | The call, ms | Until the next step is admitted, s |
|---|---|---|---|---|
| 4 | 16 | | 1.0 / 1.3 | 0.46 / 0.49 |
| 256 | 2 | `--ranks 256 --processes 8 --workers 4 --blocks 8` | 20 / 20 | 1.1 / 1.1 |
| 64 | 8 | `--ranks 64 --processes 8 --workers 4 --blocks 8 --cells 32` | 5.1 / 8.3 | 2.1 / 2.2 |
| 2 | 2,048 | `--ranks 2 --processes 2 --blocks 16` | 112 / 134 | 3.2 / 3.5 |

With 2,048 blocks a put took 12 ms. With 7,812, [an earlier commit](earlier-figures.md#redistributions) overran the default `put_timeout`.

### Kernels

`python -m benchmarks.micro.kernels` times the kernels alone. These are medians in ms, for one float32 piece on one core.

| Kernel | Its line in the output | 48 MB | 1 MiB |
|---|---|---|---|
| Reading the piece once (NumPy's `max`) | `one read` | 2.2 | 0.053 |
| `alert` | `alert, native` | 2.8 | 0.069 |
| `abs(derivative(x)).max(...)`, which reads two pieces | `growth, native` | 5.0 | 0.11 |
| `incremental_pca`, 64 features | `scatter, native` | 10 | 0.24 |
| The same in Fortran order | `scatter, native, Fortran order` | 17 | 0.36 |
| The same, multiplied again in float64 | `scatter, native, weak directions` | 31 | 0.70 |

LLVM compiles the loops of arithmetic when they are first needed. The others are C, compiled at installation for AVX-512, AVX2 and the baseline.
`python -m benchmarks.micro.diagnostics` times 48 diagnostics of complex and float64 fields in one executor.

`python -m benchmarks.micro.fusing` times analyses as users write them, beside one C loop that is written for each. These are one executor's CPU ms for a step of 81 MB.

| | `mean` | `count` | `np_histogram` | `flux` | `gradient` | `skewness` | `moment` | `stencil` |
|---|---|---|---|---|---|---|---|---|
| Tailrace | 6.5 | 8.5 | 45 | 18 | 29 | 27 | 30 | 43 |
| The C loop | 5.2 | 4.2 | 21 | 7.4 | 7.5 | 5.3 | 5.5 | 6.7 |
| Ratio | 1.3 | 2.0 | 2.1 | 2.4 | 4.0 | 5.0 | 5.5 | 6.4 |

### Analyses on a cluster

`python -m benchmarks.features.analyses --steps 8` runs one analysis at a time on 4 workers, with 12 uneven blocks that divide
every axis, and checks each answer against NumPy. The delay is the median from the first `put` to the result. CPU is
that of all workers for one step, receiving included. NumPy is the best of three runs on the whole large field in one process.
These are milliseconds. The last column is from `--compile`: the seconds that the analyst's machine takes to write and compile the analysis for 16 × 16 × 16 ranks.

| Name | Analysis | Delay, 8 MB field | CPU | Delay, 81 MB field | CPU | NumPy | Compile, s |
|---|---|---|---|---|---|---|---|
| `spectrum` | `spectrum.py` | 22 | 41 | 105 | 243 | 63 | 0.04 |
| `moment` | `moment.py` | 17 | 30 | 61 | 101 | 238 | 0.08 |
| `flux` | `flux.py`, two fields | 18 | 24 | 106 | 156 | 61 | 0.05 |
| `gradient` | `gradient.py` | 21 | 38 | 82 | 133 | 128 | 0.03 |
| `histogram` | `histogram.py` | 15 | 29 | 62 | 120 | 132 | 0.34 |
| `running` | `running.py` | 28 | 109 | 166 | 741 |  | 1.54 |
| `five_point` | `five_point.py` | 15 | 30 | 61 | 170 | 127 | 0.08 |
| `picture` | `picture.py` | 12 | 14 | 14 | 19 | 1 | 0.03 |
| `fft2` | `np.fft.fft2` | 57 | 113 | 515 | 1,085 | 495 | 0.03 |
| `projection` | `x @ matrix`, 32 columns | 20 | 40 | 123 | 261 | 84 | 0.03 |
| `skewness` | A third moment over `std` | 15 | 25 | 64 | 100 | 244 | 0.02 |
| `spread` | `std` along one axis | 18 | 31 | 70 | 112 | 31 | 0.02 |
| `stencil` | A Laplacian of six `roll` calls | 25 | 56 | 60 | 109 | 150 | 0.11 |
| `stencil_twice` | Its Laplacian in turn | 117 | 271 | 443 | 1,071 | 283 | 0.28 |
| `dask_rechunk` | `map`: `rechunk`, then an FFT | 25 | 59 | 147 | 471 | 152 | 0.20 |
| `dask_arithmetic` | `map`: arithmetic on two fields | 23 | 31 | 112 | 240 | 102 | 1.60 |
| `dask_stencil` | `map`: `map_overlap` | 26 | 60 | 170 | 485 | 209 | 4.79 |
| `sel` | The mean of an outer layer, by `sel` and names | 12 | 12 | 14 | 22 | 1 | 1.11 |
| `probes` | 100 points | 13 | 20 | 12 | 18 | 0 | 0.11 |
| `apply` | Counting blobs in the whole field | 46 | 70 | 315 | 503 | 106 | 0.02 |
| `np_histogram` | `np.histogram`, 40 bins | 14 | 27 | 61 | 109 | 152 | 0.02 |
| `tensordot` | Two axes against 8 patterns | 15 | 30 | 68 | 120 | 44 | 0.07 |
| `matrix_first` | `matrix @ x`, 32 rows | 19 | 40 | 88 | 222 | 78 | 0.02 |
| `einsum_dots` | `"...z,...z"` of two fields | 18 | 26 | 76 | 96 | 8 | 0.05 |
| `cross` | `np.cross` of two reshaped fields | 35 | 70 | 177 | 457 | 540 | 0.08 |
| `norm_1` | The matrix norm with `ord=1` | 16 | 24 | 44 | 69 | 17 | 0.02 |
| `ravel_argmax` | `argmax` of the flattened step | 18 | 33 | 126 | 211 | 5 | 0.02 |
| `broadcast_to` | A plane, broadcast and multiplied | 16 | 27 | 61 | 98 | 23 | 0.04 |
| `cumsum` | `cumsum` across ranks | 30 | 55 | 144 | 265 | 98 | 0.05 |
| `static_gradient` | `gradient` over a static coordinate | 20 | 46 | 57 | 101 | 117 | 0.03 |

A stencil written with `roll` or slices compiles and runs much faster than `map_overlap`.

### Lags and windows

`python -m benchmarks.features.history` has the method and the units of [the table above](#analyses-on-a-cluster).

| Analysis | Delay, 8 MB field | CPU | Delay, 81 MB field | CPU | Compile, s |
|---|---|---|---|---|---|
| A maximum alone, for comparison | 9 | 12 | 26 | 21 | 0.02 |
| That maximum less its lag by 32 | 11 | 13 | 25 | 21 | 0.02 |
| `spectrogram.py`, 32 steps of one radial line | 12 | 16 | 10 | 14 | 0.02 |
| `growth.py`, 32 steps | 13 | 20 | 35 | 60 | 0.03 |
| The mean of `x.window(8)`, leased | 21 | 51 | 153 | 597 | 0.06 |
| The mean of `abs(x).window(8)`, carried | 24 | 93 | 183 | 647 | 0.04 |
| `dmd.py`, 8 steps of the whole field | 50 | 161 | Not measured | | 0.06 |
| `time_average` of the whole field | 23 | 65 | Not measured | | 0.06 |

By the following command, with the machine to itself, a `time_average` of 81 MB cost the workers 226, 198 and 157 ms of CPU time a step in three runs.

```sh
python -m benchmarks.target --ranks 12 --workers 2 --heavy 0 --processes 2 --chunk 165 160 64 --steps 12 --period 0.6 --jobs average
```

### Steering, captures and peeks

`python -m benchmarks.features.reacting` runs 4 workers and 12 uneven blocks of float32, and checks each answer. A delay is the median from the first `put`,
and CPU is that of all workers for one step. These are milliseconds.

| What | 8 MB field | 81 MB field |
|---|---|---|
| An alert alone, for comparison: delay, and CPU | 9, 26 | 21, 14 |
| Steering by that alert: delay until `steering()` has it, and CPU | 15, 19 | 30, 25 |
| `client.steer`, until it returns | 299 | 333 |
| That alert with a capture of the whole field: delay, and CPU | 19, 45 | 62, 137 |
| Reading 8 steps | 135 | 706 |
| Saving them. The first includes loading xarray. | 1,083 | 2,530 |
| A peek at a plane, beside a time average and a POD, with steps that follow each other at once | 326 | 344 |
| A peek at the whole field | 343 | 412 |
| A peek at that job's whole mean | 374 | 770 |
| A peek at its first mode | 757 | 1,452 |

### What a sketch costs

`python -m benchmarks.pod --workers 3 --memory-limit 8GB --period 1 --steps 36 --side 577 --split 4 2 2` finds 8 components of 16 uneven float32 pieces of 48 MB,
which is one Halden worker's share, on three workers. No step was skipped, and the variances were within 0.43% of the batch PCA's.

| All workers' CPU a step, receiving included | Delay: median, worst | Traffic between workers, in fields | Largest worker |
|---|---|---|---|
| 0.84 s | 0.34 s, 0.39 s | 0.05 | 0.9 GB |

### Separate machines

These runs used AMD EPYC virtual machines whose links are tunnels through a shared network. Plain sockets carried 46 to 386 MB/s between two of them, and speeds vary from run to run.
**That cannot carry Halden's 4,096 ranks of 48 MB every 5 s**, so its count and its rate ran apart. All settings are defaults, and the contact file lay on MooseFS, served from outside the racks.

One job has a derivative's sum and a PCA of the whole field, and another has an alert of a higher priority. Delays count from the step's last `put`.
The checker judged every result: all were right, and it found no broken promise. [`machines/start.sh`](../benchmarks/machines/start.sh) starts each machine's part, and `python -m benchmarks.machines.figures` reads the logs.

#### The scheduler's rack loses power

4,096 ranks on 16 machines put a step every second, for 80 steps. One rank in eight has ten times the others' bytes. There are 64 workers on 16 machines in four racks, and each of these machines has four cores.
A rack with the scheduler and 16 workers is cut off and loses its power, so that it closes no connection. Its workers start again 26 s later. Each run lost another rack, at commit c4a90831.

| | Near peak load, three runs | A tenth of that |
|---|---|---|
| A small piece (kB), and a step (MB) | 100, 870 | 10, 87 |
| The worst `put`, of 327,680 (ms) | 34, 50, 32 | 19 |
| Steps that any analysis skipped, and evictions of living workers | 0 | 0 |
| A stand-in leads after (s) | 1.7, 2.0, 2.1 | 1.7 |
| The alert before the fault: median (s) | 0.63, 0.37, 0.33 | 0.07 |
| **Alerts later than a second, at the loss** | **6, 3, 4** | **2** |
| The latest of those (s) | 6.7, 3.6, 4.2 | 2.5 |
| Alerts later than a second, at the return | 1, 3, 2 | 1 |
| The latest of those (s) | 1.7, 2.6, 2.2 | 1.4 |

So the ranks keep their bound of 200 ms, and the alert loses no step but misses its second for a few. "Near peak" is 94% of the 930 MB/s that the same ranks and workers got through under a flood; no rate in between was tried.
Each core plays 64 ranks in one process. They put in turn, so a step's first `put` comes about 0.1 s before its last.

**Many ranks on a flooded, slow link delay the alert, even with no fault.** That flood offered 2.6 GB a second for 40 steps, and a second one had the same bytes on fewer ranks:

| Ranks on a machine | Analysed (MB/s) | Alert: median, worst (s) | Steps that the alert skipped |
|---|---|---|---|
| 256 | 930 | **4.3, 12.5** | **2** |
| 16 | 1,560 | 0.07, 0.51 | 0 |

#### Plain sockets, and `packed`

This is 1/64 of Halden: 64 ranks of 48 MB on four machines of four cores, and four workers on four of six cores, at commit 9f7a0ecd. In each round, plain sockets first sent the same pieces as fast as they could, with the same congestion control.
Tailrace was then offered a step every second for 45 s, without and with [`packed`](../docs/language.md#sending-fewer-bits-packed). Rates are MB/s of the float32 field, from the first `put` to the last result.

| | Three rounds | Links capped at 400 Mbit/s, with 12 MB for 30 s |
|---|---|---|
| Plain sockets: whole steps, which wait for the slowest link | 438, 429, 454 | 199 |
| Plain sockets: the sum of the links' own rates | 862, 857, 729 | 200 |
| Tailrace | 295, 380, 340 | 183 |
| As a share of the sockets' whole steps | 67%, 89%, 75% | 92% |
| With `packed` | 643, 821, 723 | 324 |
| Its gain | 2.2, 2.2, 2.1 times | 1.8 times |
| Median `put`: plain, packed (ms) | 4.5 to 5.4, 4.9 to 5.8 | 1.4, 2.0 |

The alert got every step of those runs, within 0.74 s. `packed` sends 1.94 times fewer bytes, so do not count on more than that.
At Halden's own rate, which is 614 MB/s here, one run analysed 13 of 16 steps, and one with `packed` all 16.
