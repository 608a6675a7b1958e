# Figures from before 0.7.0

These tables stood in [the benchmarks](../benchmarks/README.md) until the release of 0.7.0. They come from several earlier commits, and "this version" means the one that was measured.
The first six were not measured again. Those from [Languages](#languages) on were measured again only in part, or with other options.

## Other sizes and layouts

The job, the shapes S and L, and the machines are those of [Performance](../docs/performance.md#method).

```sh
python -m benchmarks.live --pin --ranks 32 --chunk 250 375 64 --steps 6 --warm 2 --period 1.5   # Or 11 or 83 for 250.
python -m benchmarks.live --pin --shape S --steps 16 --warm 3 --period 0.5 --uneven
python -m benchmarks.live --pin --shape L --steps 4 --warm 2 --period 3 --uneven --ghosts
python -m benchmarks.live --ranks 4096 --workers 256 --chunk 4 4 64 --processes 64 --steps 24 --warm 2 --period 1
```

Median / worst step in ms, from one run each, with 16 ranks a worker. These figures are older than the ranks' reductions, so their alerts wait for the transfer.

| Case | Stall | Bare copies | Alert |
|---|---|---|---|
| 32 ranks of 1 MB | 0.58 / 0.64 | 0.67 / 0.87 | 17 / 22 |
| 32 ranks of 8 MB | 8.3 / 9.5 | 11 / 13 | 57 / 70 |
| 32 ranks of 24 MB | 16 / 18 | 26 / 31 | 130 / 168 |
| S, uneven: one row of ranks holds half of the array | 1.1 / 2.3 | 1.1 / 2.6 | 22 / 28 |
| L, uneven and with ghost cells | 39 / 49 | 58 / 71 | 227 / 245 |
| 4,096 ranks of 4 KiB in 64 processes, and 256 workers | 127 / 214 | 1.0 / 3.0 | 150 / 204 |

**The bound on `put` needs a core to run on.** In the last row all those processes share 32 cores, and 64 ranks share each GIL.
One of its 24 steps had a put that overran the bound of 200 ms.
In one run of this version with `--no-wait`, none of the 98,304 puts overran it, and the stall was 132 / 172 ms.

## Time taken from a compute-bound rank

`python -m benchmarks.slowdown --pin --rounds 1 --steps 2 --warm 1`, with and without `--buffer`, on the same machines.

Twelve ranks each put 48 MB and then compute, on one core that the bridge's threads share. Each cell is the range over two runs.
With `--wide`, a rank holds 96 MB of float64 and sends it as float32. Adding `--chunk 250 375 64` makes that 48 MB, sent as 24.

| A step | Default | With `buffer` | With `--wide`, 96 MB | With `--wide`, 48 MB |
|---|---|---|---|---|
| Stall, ms | 16 to 17 | 0.3 | 18 to 22 | 13 to 14 |
| The background threads' CPU time, ms | 15 to 16 | 14 | 12 to 13 | 10 to 11 |
| Both, as a share of 5 s | 0.62 to 0.64% | 0.29% | 0.61 to 0.70% | 0.46 to 0.49% |
| The worst rank's time in `put` or off its core, beyond that with no bridge | 0.42 to 0.44% | 0.23 to 0.26% | 0.56 to 0.64% | 0.32 to 0.43% |

The last row is a share of the steps as they ran, which took 5 s or more. Neither measure sees the harm to caches.
About half of the threads' time is sending, which on loopback includes the kernel's work for the receiver.

## A flood

`python -m benchmarks.overload flood` offers 32 pieces of 1 MiB to two workers of one core, at three rates in turn. These are the steps a second
that were analysed in five runs in a row on an idle AMD EPYC, with all answers right. The target is 90%, and the stretches of one run can differ by a third.

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Capacity: the most at any of the rates | 30.8 | 35.0 | 38.3 | 43.8 | 42.9 |
| Offered in the flood | 369 | 368 | 385 | 435 | 428 |
| Analysed in the flood, as a share of the capacity | 94% | 91% | 97% | 100% | 95% |

## The scheduler's traffic

For each step, in and out, heartbeats included: `python -m tests.promises.traffic`, with 0.25 s steps. Longer steps span more
heartbeats.

| Ranks, workers | Calm: messages, bytes | Overloaded: messages, bytes |
|---|---|---|
| 64, 4 | 5.0, 808 | 3.1, 1,186 |
| 576, 36 | 5.7, 997 | 3.6, 1,333 |

## Memory

`python -m benchmarks.memory` runs the main job with the limit scaled from Halden's 13 GB. These are single runs on one busy machine:

| Ranks, workers, limit | Trouble | Skipped | Largest worker |
|---|---|---|---|
| 32 of 48 MB, 3, 13 GB | A worker is killed, which leaves 16 ranks to each of the others | 0 of 12 | 2.6 to 2.9 GB in four runs |
| 128 of 3 MB, 9, 947 MB | A worker is killed | 0 of 24 | 337 MB |
| | The PCA runs at half speed, and the ranks close | 12 of 24 | 328 MB |
| 128 of 3 MB, 9, 1,368 MB | A lower job reads the whole field, and hangs | 0 of 24 | 483 MB |
| | A job of the same priority does so | 8 of 24, until it is suspended | 484 MB |

## What a full POD costs

These are for 8 components of 16 uneven float32 pieces of 48 MB every 5 s, which is one Halden worker's share. Each row is one run
on a 32-core AMD EPYC virtual machine, checked against the batch PCA: an idle Zen 3 with `--cores 4`, or a busy Zen 5 with OpenBLAS
held to AVX2. The command is `python -m benchmarks.pod --side 13856 --ranks 16 --period 5 --method full`, with `--workers`, `--steps`, `--processes`
and `--memory-limit` added. CPU and traffic are for each step that was used.

| Machine, workers | Workers' CPU | Traffic between workers | Largest worker | Steps skipped | Median delay |
|---|---|---|---|---|---|
| Zen 3, 1 with no second copy | 8.1 s | None | 35 GB | 0 of 23 | 4.1 s |
| Zen 3, 2 with 8 pieces each | About 16 s | 2.4 times the field | 31 GB | 14 of 35 | 35 s |
| Zen 5, 2 with 8 pieces each | About 12 s | 2.5 times the field | 40 GB | 3 of 35 | 16 s |

**With a second copy, a full POD of this size does not keep up with 5 s steps.** It took 6 to 10 s a step. Each step waits while one chunk's
renewed basis, 1 GB, is made and then copied twice. For all 4,096 pieces on 256 workers, `submit` asks for a memory limit of 91 GB.

`python benchmarks/pca/pod_peers.py` gives one core's time on the Zen 5 machine, for a million features. Each other library is shown at
its fastest setting that is as accurate, which is 24 kept modes and batches of 48 steps. They give a result once in a batch.

| Library | ns for each feature and step | Worst relative error of 8 variances |
|---|---|---|
| Tailrace, through `evaluate` | 38 | 0.001 |
| pySEMTools 1.3.0 | 161 | 0.0006 |
| scikit-learn 1.9.1 | 169 | 0.0006 |
| dask-ml 2025.1.0 | 171 | 0.0006 |

## Languages

These figures are from
`python -m benchmarks.languages --rounds 2 --steps 55`, with Python 3.11 and GCC 12 on a 32-core AMD EPYC virtual machine
that other work kept busy, which lengthens the waits for `accepted` most. One rank puts the interior of a float32 array with
ghost cells to two workers on loopback, and all of it is contracted. Each stall is the median of 50 puts, with the
95th percentile in brackets. No step was skipped.

| Stall, ms | Python | C | Fortran |
|---|---|---|---|
| 4 KiB, default put | 4.5 (8.8) | 4.9 (8.6) | 5.0 (9.4) |
| 4 KiB, no wait | 0.11 (0.17) | 0.19 (0.31) | 0.20 (0.25) |
| 1 MiB, default put | 2.7 (9.3) | 0.56 (7.8) | 4.6 (9.4) |
| 1 MiB, no wait | 0.21 (0.54) | 0.27 (0.60) | 0.34 (0.42) |
| 48 MB, default put, which does not wait | 3.2 (5.6) | 4.4 (7.5) | 4.4 (6.8) |

A default put stops waiting while steps take over 10 ms, so its medians vary with the machine's load.

Start-up runs from `import tailrace` or `tailrace_open` until the bridge exists. The Python rank has
NumPy already; the others load it and the interpreter. Each figure is the median of 6 starts.

| Start-up of one rank | Python | C | Fortran |
|---|---|---|---|
| Time | 90 ms | 250 ms | 199 ms |
| Added resident memory | 15 MiB | 39 MiB | 38 MiB |
| Of that, not shared between a node's ranks | 9 MiB | 21 MiB | 21 MiB |

The buffers for steps in flight come on top, and `buffer_bytes` sets their budget. These starts had a
local disk and warm caches. Thousands of ranks importing from one parallel file system were not tried.

## Recovery

The longest wait between two results, with small pieces, 20 steps a second and seven workers on one busy machine. Each fault
struck each worker in turn: `python -m tests.promises.recovery --machines a b c d e f g`.

| Fault | Median (s) | Worst (s) |
|---|---|---|
| Killed | 0.2 | 0.6 |
| Paused | 2.0 | 2.6 |
| Cut off: both ways, outwards, inwards | 2.0, 2.0, 2.3 | 2.3, 2.0, 2.9 |
| Cut off from: the ranks, one peer, the scheduler | 2.0, 1.7, 0.2 | 3.04, 1.8, 1.0 |

## Restarts

`python -m benchmarks.features.campaign --side N` runs a POD with 8 components on 32 ranks and 8 workers, restarts it on 24 ranks, saves it,
and resumes it on 18 ranks and 6 workers. These are single runs on one busy 32-core virtual machine, with a local disk whose cache
held the files.

| Field | State | `put`, plain and marked | Saving | Until the first step is admitted: afresh, from memory, from files | A step: afresh, and after resuming |
|---|---|---|---|---|---|
| 17 MB (`2048`) | 0.6 GB | 0.06 and 0.07 ms | 0.8 s for two states | 0.4, 1.3 and 1.2 s | 0.2 and 0.5 s |
| 168 MB (`6476`) | 5.9 GB | 0.42 and 0.41 ms | 2.1 s for one | 0.9, 8.4 and 7.4 s | 1.1 and 3.3 s |

The figure after resuming is the median of the first four steps.

## Redistributions

`python -m benchmarks.features.redistribution` deals the blocks out at random, under a recipe with an alert and a time average of the whole field.
These are the median and the worst of three redistributions on one busy 32-core virtual machine, and one redistribution in the last row.
The wait includes the analysis of the three steps before it. Ranks that share a process also share its GIL, which lengthens their calls.

| Ranks | Blocks a rank | State | Options | The call, ms | Until the next step is admitted, s |
|---|---|---|---|---|---|
| 4 | 16 | 0.3 MB | | 1.1 / 1.2 | 0.54 / 0.63 |
| 256 | 2 | 2 MB | `--ranks 256 --processes 8 --workers 4 --blocks 8` | 111 / 130 | 2.8 / 4.1 |
| 64 | 8 | 134 MB | `--ranks 64 --processes 8 --workers 4 --blocks 8 --cells 32` | 7.3 / 21 | 7.9 / 10.4 |
| 2 | 2,048 | 17 MB | `--ranks 2 --processes 2 --blocks 16` | 53 / 66 | 5.1 / 5.2 |
| 2 | 7,812 | 8 MB | `--ranks 2 --processes 2 --blocks 25 --cells 4` | 1,440 | 36 |

In the last row a put took 229 ms, which is more than the default `put_timeout`. With 2,048 blocks it took 31 ms.

## Lags and windows

`python -m benchmarks.features.history` runs one analysis at a time on 4 workers, with 12 uneven blocks of float32, and checks each answer
against NumPy. The delay is the median from the first `put` to the result, and CPU is that of all workers for one step, receiving
included. These are milliseconds, from one run on a 32-core AMD EPYC virtual machine with other work on it. The last column is
from `--compile`: the seconds to write and compile the analysis for 4,096 ranks.

| Analysis | Delay, 8 MB field | CPU | Delay, 81 MB field | CPU | Compile, s |
|---|---|---|---|---|---|
| A maximum alone, for comparison | 13 | 16 | 46 | 47 | 0.17 |
| That maximum less its lag by 32 | 13 | 19 | 47 | 49 | 0.19 |
| `spectrogram.py`, 32 steps of one radial line | 9 | 15 | 8 | 12 | 0.01 |
| `growth.py`, 32 steps | 14 | 21 | 51 | 68 | 0.19 |
| The mean of `x.window(8)`, leased | 24 | 62 | 196 | 613 | 1.01 |
| The mean of `abs(x).window(8)`, carried | 36 | 158 | 346 | 1,694 | 0.68 |
| `dmd.py`, 8 steps of the whole field | 37 | 99 | 340 | 1,265 | 0.87 |
| `time_average` of the whole field | 26 | 67 | 129 | 478 | 1.49 |

## What a sketch costs

These are for 8 components of 16 uneven float32 pieces of 48 MB, which is one Halden worker's share, on three workers. Each row has one or two runs on a
busy 32-core Zen 5 virtual machine, all checked against the batch PCA. The command is `python -m benchmarks.pod --workers 3 --memory-limit 8GB --period 1 --steps 36`
with the row's options. CPU is that of all workers for a step, receiving included. No step was skipped.

| Pieces | Options | CPU | Traffic between workers, in fields | Largest worker |
|---|---|---|---|---|
| Squares | `--side 13856 --ranks 16` | 0.60 s | 0.04 | 0.8 GB |
| Slabs | `--side 577 --split 16 1 1` | 0.69 s | 0.05 | 0.9 GB |
| Slabs across the fastest axis | `--side 577 --split 1 1 16` | 0.72 to 0.73 s | 0.05 | 0.9 GB |
| Pencils in Fortran order | `--side 577 --split 1 4 4 --order F` | 0.62 to 0.67 s | 0.04 to 0.05 | 1.0 GB |
| Blocks | `--side 577 --split 4 2 2` | 0.65 s | 0.04 | 0.9 GB |

With 2 s steps, a limit of 4.5 GB and one worker killed, none of 44 steps was skipped. A field of 256 MB in 4,096 pieces of 64 kB has 44 MB of state, and took 5.0 to 5.5 CPU s a step
on a very busy machine, with 0.2 fields of traffic. The POD's own tasks take 0.35 s of that.

The fold takes about 5 ms for 48 MB in long runs, in either order. It takes 7 to 10 ms for a thin slab or a flat field, and longer with a weight for every cell.

For 4,096 such pieces on 256 workers, the POD compiles in about a second to a program of under 2 MB. By that program, no worker receives more than
15 MB a step from the others.
