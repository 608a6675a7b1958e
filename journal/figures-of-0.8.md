# The figures of 0.8.0

A helper, a model, ran these on two 32-core AMD EPYC virtual machines that ran nothing else, with AVX2 and 512 kB of L2 for each core. No run is left out, and no answer was wrong.
"Waited" is the seconds that all cores together waited for their host during a run. Times are in ms, unless a row says otherwise.
[The runs in turn with 0.7.0](figures-of-the-engine.md) have their own entry.

The first machine ran `8e2ccdb5`, after one write to 90 GiB of its memory. It gave all figures but those of the last section.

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
