# The figures of 0.8.0

Two helpers, both models, ran these on several 32-core AMD EPYC virtual machines that ran nothing else. The first two had AVX2 and 512 kB of L2 for each core. No run is left out, and no answer of Tailrace's was wrong.
"Waited" is the seconds that all cores together waited for their host during a run. Times are in ms, unless a row says otherwise.
[Earlier runs in turn with 0.7.0](figures-of-the-engine.md) have their own entry.

The first machine ran `8e2ccdb5`, after one write to 90 GiB of its memory. It gave the next three sections. [The final figures](#the-final-figures) come last.

## Beside SST and the first version

The options are `--pin --shape S --steps 16 --warm 3 --period 0.5` and `--pin --shape L --steps 7 --warm 2 --period 3` of `benchmarks.live`. SST had the same shapes and cores, with preload off.
The first version, `c3137eb`, ran its own benchmark. Its lock file no longer passes `uv sync --locked`, so it was built without that option. The rows are in the order of the runs.

| Run | Stall: median, worst | Alert | Last result: median, worst | GB/s a core | Background CPU | Top rate | Waited |
|---|---|---|---|---|---|---|---|
| S | 0.45, 0.82 | 6.8 | 31, 36 | 0.42 | 0.76 | | 1, for these four |
| S, SST | 1.5, 4.9 | | 16, 55 | | | | |
| L | 31, 43 | 6.3 | 321, 367 | 1.45 | 14 | | |
| L, SST | 106, 109 | | 817, 941 | | | | |
| S, first version | 14, 25 | 6.0 | 12, 19 | 0.42 | | | 0, for these two |
| L, first version | 63, 180 | 245 | 418, 461 | 1.07 | | | |
| S with `--ladder 60` | 0.42, 0.76 | 6.8 | 31, 41 | 0.43 | 0.72 | 60 | 4 |
| S, SST with `--ladder 50` | 1.6, 6.0 | | 21, 52 | | | 50 | 23 |
| S with `--ladder 60` | 0.45, 0.68 | 7.5 | 33, 35 | 0.42 | 0.76 | 56 | 62 |
| S, SST with `--ladder 50` | 1.3, 3.0 | | 19, 60 | | | 34 | **137** |

The top rate has hardly moved from 0.7.0's 55, and the goal of twice SST's is missed. At 67.5 steps a second the first search skipped 5 steps, and at 120 it skipped 234 of 720.
The first step of S stalled for 9.5 and 7.7 ms. The first version's bare copies took 0.51 ms on S and 50 on L, and those of the two searches 0.88 and 0.52.

## A solver with an allreduce

[The benchmarks](../benchmarks/README.md#a-solver-with-an-allreduce) have the one run of `benchmarks.allreduce --rounds 72`. The cores waited for 78 s.
The time taken was 0.83 ± 0.23%, with a median of 1.2%, so it cannot be told from [0.7.0's 1.1%](allreduce.md). Disturbed sweeps fell from about 9% to 5.0 ± 1.2%.
A rank's threads took 0.38 ms in a step with no put, against 2.1 ms a second before, so the quicker suspicion costs the solver nothing that shows. In a step with a put they still took 5.5 ms.

## Thousands of bridges

These are three runs of `benchmarks.scale.bridges --memory-limit 1800MB`, with 16,384 bridges, 32 workers and ten jobs. No step was skipped.

| | `--period 2 --steps 8` | `--period 1 --steps 12` | `--period 1.5 --steps 10` |
|---|---|---|---|
| Waited | 137 | 184 | 50 |
| Seconds until the first step is admitted, and the same at the restart | 8.2, 10.3 | 9.7 | 10.3, 9.7 |
| The alert's median and worst: calm | 106, 3,736 | 362, 5,379 | 231, 2,482 |
| With a worker's crash | 474, 5,257 | 687, 4,720 | 826, 7,497 |
| With the scheduler's crash | 1,339, 7,677 | | 548, 1,665 |
| After the restart | 239, 1,884 | | 221, 2,839 |
| The ranks' CPU seconds a step, in those parts | 43, 52, 62, 43 | 62, 70 | 57, 56, 41, 48 |
| The workers' | 53, 54, 70, 46 | 75, 80 | 65, 59, 46, 50 |
| New epochs in the calm part, and with the worker's crash | 0, 1 | **1, 2** | 0, 1 |
| Answers checked | 320 | Not reported | 400 |

I had planned to seek the shortest period without skips. That was the wrong question: the ranks share the full cores, so they slow down and nothing is skipped.
A step takes 87 to 150 CPU seconds, which is 2.7 to 4.7 s of 32 cores. The benchmark did not report the pace that it reached, and now does, as `step_s`.
A rank costs the workers about 3 to 4 ms a step here, or a tenth of the 512 cores that the target gives them.

My limit of 200 s ended the second run in its third part. Its first two parts had each taken over 50 s, so that is no sign of a hang, but its answers were never reported.
That run also had two epochs that no fault explains. I did not trace them.

## Faults under load

The second machine ran `b42477a5`, and its memory was not written to first. It cannot cut links. The command is:

```sh
python -m benchmarks.steady --minutes 9 --memory-gb 32 --seed 801 --faults worker-killed worker-paused machine-killed machine-paused \
    scheduler-killed scheduler-paused scheduler-machine-paused
```

**Only nine jobs ran.** With 32 GB a worker, which was the default, the scheduler refused the tenth: on four machines, cover for a lost one takes 33.8 GB.
The benchmark passed over that in silence. It now stops if a job has not started, and its default is 40 GB. [The runs at `30720a65`](figures-of-the-engine.md) had the same default, and so probably nine jobs too.

| | Seed 801 | Seed 802 | Seed 803 |
|---|---|---|---|
| Waited | **1,949** | 107 | 13 |
| The refused job | `energy` | `product` | `product` |
| The share of the cores that was busy | 0.56 | 0.48 | 0.48 |
| Alerts of 540 within a second | **539** | 540 | 540 |
| The alert: median, 99th percentile, worst | 89, 525, **1,168** | 50, 281, 475 | 65, 308, 765 |
| Steps that the alert skipped, and that the lower jobs did | 0, 48 | 0, 12 | 0, 11 |
| Stall: median, 99th percentile, worst | 85, **261, 318** | 72, 121, 134 | 68, 128, 148 |
| Answers checked | 4,905 | 4,905 | 4,905 |

Each run had nine faults. These are the latest alerts in seconds, while a fault lasted and after it.

| | Seed 801 | Seed 802 | Seed 803 |
|---|---|---|---|
| Before the first fault | 0.23 | 0.10 | 0.09 |
| A worker is killed | 0.51, 0.27 | 0.35, 0.24 | 0.30, 0.43 |
| A worker is paused | 0.61, 0.16 | 0.20, 0.11 | 0.21, 0.15 |
| A machine is killed | 0.54, 0.42 | 0.43, 0.48 | 0.34, 0.48 |
| A machine is paused | **1.17**, 0.48 | 0.25, 0.09 | 0.26, 0.26 |
| The scheduler is killed | 0.37, 0.53 | 0.09, 0.10 | 0.09, 0.19 |
| The scheduler is paused | 0.20, 0.42 | 0.14, 0.10 | 0.39, 0.77 |
| The scheduler's machine is paused | 0.68, 0.25 | 0.31, 0.11 | 0.31, 0.19 |

In all, 1,619 of 1,620 alerts came within a second. The miss, and every stall over the bound of 200 ms, fell in the run whose host withheld a tenth of the cores' time.

## The final figures

These took four fresh machines. All libraries' bytecode was compiled, except beside SST. The source was frozen at `fbf1cfde`.

### In turn with 0.7.0

0.7.0 is `ba52b9fb`. 16 GiB of the machine's memory were written to first. Each run was S, L and the target, with [the published options](../docs/performance.md#method), and the columns are in the order of the runs.
A cell with two times has the median and the worst. S and L skipped no step, and the target's alert skipped none.

| | 0.7.0 | `fbf1cfde` | 0.7.0 | `fbf1cfde` | 0.7.0 | `fbf1cfde` |
|---|---|---|---|---|---|---|
| Waited | 2.5 | 1.4 | 3.8 | 1.2 | 0.8 | 1.4 |
| S: the first step's stall | 8.4 | 7.7 | 8.8 | 7.2 | 9.3 | 9.8 |
| S: stall | 0.63, 4.7 | 0.45, 0.84 | 0.74, 2.9 | 0.53, 2.3 | 0.57, 1.3 | 0.49, 1.1 |
| S: bare copy | 0.66 | 0.70 | 0.71 | 0.64 | 0.58 | 0.62 |
| S: background CPU | 2.14 | 0.41 | 2.28 | 0.44 | 2.17 | 0.42 |
| S: alert | 7.6, 20 | 7.3, 11 | 8.2, 12 | 9.0, 11 | 8.2, 28 | 6.9, 11 |
| S: last result | 36, 44 | 29, 33 | 39, 45 | 32, 37 | 36, 46 | 29, 33 |
| S: GB/s a core | 0.35 | 0.49 | 0.33 | 0.47 | 0.34 | 0.49 |
| L: stall | 38, 42 | 32, 38 | 34, 39 | **36**, 41 | 35, 40 | **39**, 42 |
| L: bare copy | 60 | 51 | 54 | 58 | 53 | 62 |
| L: background CPU | 21 | 14 | 20 | 15 | 20 | 15 |
| L: alert | 7.3, 10 | 6.3, 6.5 | 6.9, 8.9 | 6.6, 8.4 | 7.1, 7.2 | 6.2, 6.8 |
| L: last result | 396, 445 | 319, 343 | 400, 469 | 310, 349 | 378, 437 | 287, 307 |
| L: GB/s a core | 1.11 | 1.33 | 1.14 | 1.37 | 1.20 | 1.44 |
| Target: the lower jobs' steps of 20 | 17 | 20 | 17 | 20 | 19 | 20 |
| Target: stall | 77, 118 | 34, 46 | 73, 129 | 34, 48 | 75, 119 | 38, 51 |
| Target: alert | 200, 752 | 9.9, 29 | 225, 406 | 9.4, 20 | 227, 364 | 9.2, 34 |
| Target: last result | 2,955, 3,671 | 725, 1,078 | 2,615, 3,366 | 701, 1,024 | 2,257, 2,792 | 720, 1,027 |
| Target: the workers' CPU seconds | 18.2 (a first run) | 10.4 | 16.9 | 10.2 | 15.4 | 10.4 |
| Of those, the stores' | 10.2 | 5.8 | 9.0 | 5.6 | 8.2 | 5.7 |
| Target: the ranks' CPU seconds | 4.7 | 3.7 | 4.6 | 3.7 | 4.3 | 3.7 |
| Target: the workers' memory in GB | 54 | 45 | 53 | 45 | 53 | 45 |

L's stall was higher than 0.7.0's in two of three pairs. In all six runs it was 62 to 66% of that run's bare copy, so the likely cause is how fast the memory was just then.
The machine's first run of the target was 0.7.0's, so `fbf1cfde` had none. [First runs elsewhere](where-a-workers-time-goes.md) took 11.4 and 11.7 CPU seconds.

[At `c34fb2cc`](figures-of-the-engine.md) the target's alert took 49, its stall 65, its last result 532 and its workers 9.7 CPU seconds. So the first two are now better, and the other two worse.
Since then a rank sends its elements only once its alerts have committed the step. But 0.7.0 also took 16% more CPU time on this machine than on that one, and these runs cannot tell the two causes apart.

### In turn with SST and the first version

The options are [those above](#beside-sst-and-the-first-version). Each cell has the three runs in order. The cores waited for at most 1.3 s in a run.

| | Stall | Worst stall | Alert | Last result | GB/s a core | Background CPU |
|---|---|---|---|---|---|---|
| S, `fbf1cfde` | 0.48, 0.49, 0.46 | 0.86, 1.1, 0.85 | 7.2, 7.4, 7.4 | 32, 29, 32 | 0.42, 0.41, 0.42 | 0.50, 0.50, 0.51 |
| S, SST | failed, 1.1, failed | 2.7 | | 19 | | |
| S, first version | 15, 15, 14 | 18, 19, 17 | 6.3, 4.6, 5.0 | 13, 12, 13 | 0.40, 0.41, 0.41 | |
| L, `fbf1cfde` | 31, 31, 30 | 33, 39, 38 | 6.6, 6.5, 6.2 | 279, 365, 286 | 1.39, 1.31, 1.39 | 14, 14, 14 |
| L, SST | 108, 103, 112 | 116, 108, 115 | | 948, 834, 1,026 | | |
| L, first version | 70, 65, 64 | 180, 180, 180 | 255, 248, 243 | 434, 435, 411 | 1.00, 1.02, 1.05 | |

In the two failed runs, SST's driver reported that no step was published. Its logs were not kept, so the fault may be the driver's as well as SST's.

### A scan

This is one run of `benchmarks.scan --members 256 --steps 10` at `9a50803b`, with 64 members at a time, after the run of 11 minutes below. The cores waited for 4 s. All 2,560 results were right, and no step was skipped.
[The earlier run](pool.md) had 1,000 members of 30 steps and probably no bytecode for its libraries, so the difference is not all Tailrace's gain.

| | Now | Earlier | Goal |
|---|---|---|---|
| Seconds from launch to the first `accepted`, alone | 1.14 | 1.57 | 2 |
| The same beside others: median, 99th percentile | **3.3, 6.0** | 2.5, 5.2 | Missed |
| The same when 64 start at once | 5.9 | 8.1 | Missed |
| An idle member's cores | **0.062** | 0.079 | 0.05 |
| An idle member's MB | 124 | 123 | 150 |
| A member's CPU seconds in the pool, and in its simulation | 2.0, 1.6 | 4.2, 2.15 | |

The scan took 50 s, and its table 6.9 s. Shorter members start more often, which may be why the first step beside others is slower. The pool's own memory grew from 208 to 250 MB.

### Faults with all ten jobs

The command is [that above](#faults-under-load), with the default of 40 GB a worker. `9a50803b` differs from the frozen source by 24 lines in three files.

| | `9a50803b`, 11 minutes, seed 812 |
|---|---|
| Waited | 117 |
| Faults | 11 |
| The share of the cores that was busy | 0.51 |
| Alerts within a second | 660 of 660 |
| The alert: median, 99th percentile, worst | 9.8, 353, 605 |
| Steps that the alert skipped, and that the lower jobs did | 0, 31 |
| Stall: median, 99th percentile, worst | 30, 47, 58 |
| Answers checked | 6,650 |
| The latest alert in seconds, before the first fault | 0.02 |
| While a worker is killed, and after | 0.37, 0.50 |
| A worker is paused | 0.03, 0.03 |
| A machine is killed | 0.06, 0.24 |
| A machine is paused | 0.60, 0.31 |
| The scheduler is killed | 0.03, 0.05 |
| The scheduler is paused | 0.02, 0.06 |
| The scheduler's machine is paused | 0.47, 0.42 |

Two more runs are of `fbf1cfde`, on one machine. The first had `--minutes 10 --every 600 --faults worker-killed`, which kills one worker after 150 s and starts it again 10 s later. The second had random faults for the four minutes that were left.

| | One crash, seed 811 | Random faults, seed 813 |
|---|---|---|
| Waited | 117 | 3 |
| Faults | 1 | 4 |
| The share of the cores that was busy | 0.55 | 0.51 |
| Alerts within a second | 600 of 600 | 240 of 240 |
| The alert: median, 99th percentile, worst | 13, 47, 829 | 12, 224, 397 |
| Steps that the alert skipped, and that the lower jobs did | 0, **14** | 0, 10 |
| Stall: median, 99th percentile, worst | 30, 46, 55 | 28, 56, 100 |
| Answers checked | 6,050 | 2,450 |
| The latest alert in seconds, before the first fault | 0.04 | 0.02 |
| While a worker is killed, and after | 0.09, 0.83 | |
| A machine is killed | | 0.03, 0.26 |
| A machine is paused | | 0.40, 0.10 |
| The scheduler is paused | | 0.02, 0.16 |
| The scheduler's machine is paused | | 0.27, 0.07 |

The benchmark does not say when the 14 steps were skipped, so they may be due to the crash, the worker's return or the busy host.
With the runs of nine jobs, 3,119 of 3,120 alerts came within a second in 52 minutes. 42 of those minutes had random faults, and no run cut a link.

### With `buffer`

One run of L with `--buffer` followed on that machine. The stall was 0.24, and at worst 0.25. Filling the buffer took 49, the alert 216 and the last result 307. A rank's background threads took 13.
