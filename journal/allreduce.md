# What a solver with an allreduce loses

## The problem

The goal is 0.5% for a memory-bound solver whose ranks each put 4.8 MB a second for ten jobs. We had only timed a compute-bound one with one barrier a step.
With an allreduce after every sweep, a rank's delay is everybody's. So delays that fall into different sweeps add up over the ranks.

`benchmarks.allreduce` runs 12 such ranks and 6 workers, with about 55 sweeps a step. It alternates steps in which the bridge runs on the rank's core with steps in which it runs on spare cores.

## What we measured

Each figure is one run's mean and standard error, on an idle 32-core AMD EPYC virtual machine. The first two rows ran in turn, with 12 rounds a run, and the third later, with 24.
Every answer was right, and no step was skipped.

| | Time taken from the slowest rank, % | Sweeps disturbed, % | Longer steps by the clock, %, over all three runs |
|---|---|---|---|
| Each worker sends heartbeats by its own ticks | 1.88 ± 0.14, 1.66 ± 0.08, 1.90 ± 0.09 | 24, 23, 28 | 0.5 ± 0.9 |
| **All send them together, by the wall clock** (`89226da5`) | 1.15 ± 0.07, 1.22 ± 0.05, 1.25 ± 0.06 | 13, 13, 14 | -0.6 ± 0.7 |
| With other changes to the workers too (`a020f1d9`) | 1.11 ± 0.05, 1.40 ± 0.06, 1.01 ± 0.05 | 7, 12, 9 | 0.8 ± 0.7 |

**The goal is missed: a step loses 10 to 11 ms.** The run with 1.40% had steps of only 0.76 s.
The clock cannot confirm or refute that, since two neighbouring steps differ by 4 to 6%. The true loss may be lower, because the other ranks get more bandwidth while one is off its core.
Against steps with no put at all, the last row lost 3.0 ± 0.7%. That includes the workers' use of the same machine's memory.

The gain should grow with the cluster, though we have not run a larger one. With 256 workers out of phase, some rank would be woken in every sweep.
In phase, 2.5 sweeps a second are, as long as the workers' clocks agree to within a sweep. Nothing else depends on that agreement.

## What stops it

A rank's step has a put of 1.5 ms, and 5.0 to 5.6 ms in the background. Heartbeats alone take 2.1 ms a second. The rest of the 10 ms comes from different ranks paying in different sweeps.
These are one rank's background costs in ms of CPU a step, from single runs with timers around each callback, on a busy machine.

| Work | S, every 0.5 s | The target, every 1 s | L, every 3 s |
|---|---|---|---|
| The native sender | 0.9 | 2.6 | 15.2 |
| Describing the piece, and queueing it | 0.9 | 0.9 | 0.9 |
| Answering heartbeats | 0.6 | 1.0 | 3.1 |
| Votes and reports | 0.8 | 1.6 | 1.6 |
| Parsing, schedules and confirmations | 0.8 | 1.5 | 2.2 |
| The event loop's waking | 0.6 | 1.0 | 1.5 |

The checksum is a quarter to a third of the sender's samples, and TCP the rest. On loopback that includes the receiver's part.
The Python profile is flat: a step of the target makes 1,700 calls of 264 functions, in six to eight wakings that each find the caches cold.
The put and the sender alone take about 0.3%, which leaves room for two or three wakings a second. So the goal needs the votes and heartbeats out of the rank's Python, as in an agent for each machine.
The same holds for S, which stays at 2.0 ms against a goal of 0.7. L was not lowered either.

## What did not help

The sender's CPU in ms, as medians of 30 to 100 alternating sends of cold memory on a busy machine.

| Piece | Copied | Borrowed, as from 4 MiB on | Borrowed through a pipe of 1 MiB, and not 256 KiB |
|---|---|---|---|
| 1 MiB | 0.36 | 0.50 | 0.50 |
| 4.8 MB | 1.60 | 1.53 | 1.45 |
| 48 MB | 18.4 | 11.4 | 11.2 |

We had expected borrowing to halve the cost of a small piece. But the checksum has just brought that piece into the cache, so its copy is cheap.

| Idea | Outcome |
|---|---|
| A wider checksum loop | Not built. Hashing 48 MB of cold memory takes 4.3 ms, and merely reading it with AVX-512 takes 3.1. That pass is much of what L has lost since 0.6.0. |
| Hashing during the copy in `put` | Not built. The hash takes 4.1 ms even from the cache, and `put` must not grow. |
| Half as many heartbeats | Not built. A rank would complain of a primary that is 0.7 s late, and not 1.1. |
| The native thread answers heartbeats with bytes that Python has prepared | Not built. Each other waking would have to prepare them anew. On paper it gains a tenth of the loss. |
