# What limits the rate on small pieces

## Problem

On shape S the workers reached 57 steps a second, against a target of 105, and the alert took twice its target.

## Where the time goes

The same step cost the workers about 50 ms of CPU on one machine and 125 ms on another, and both call themselves an AMD EPYC. The
first is a Zen 5. The second is a Zen 3, with AVX2 only, and its cores behave as hyperthreads. The published figures match the Zen 3,
so all figures here are from it, unless they say otherwise. CPU in ms for one step of 64 MiB, at 12 steps a second:

| Process | In all | Of that, moving or reading the data |
|---|---|---|
| Stores | 48 | About 20 in the kernel |
| PCA | 39 | 27 in the native loop |
| Growth rate | 21 | 10 |
| Alert | 16 | 5.5 |

The other half is Python, and no function has much of it. At two steps a second, ticks and heartbeats add about 20 ms. The target
allows 76 ms for everything, so tuning the Python cannot reach it. The ranks are not the limit: at 50 steps a second they use
half of their 13 cores, and the benchmark checks answers only after a rung.

## Fresh pages

Steps were also skipped far below the workers' capacity, whenever the simulation sped up. Short steps need more buffers, since a
piece is kept until a ledger says that it is spent. A fresh MiB costs a store 0.6 ms on the Zen 5, which is more than all else that
it does for a piece, and up to 5 ms on the Zen 3. So the store fell behind, the votes waited behind the pieces, and the backlog needed still more pages.

| Option | Outcome |
|---|---|
| **A reserve of touched buffers: up to six more steps, within 96 MiB** | Chosen. A jump from 12 to 50 steps a second skipped none of 110 steps in three runs, against 34 to 46. It costs each worker that memory. |
| Read at most 6 MiB of pieces in a turn of the event loop | On the Zen 5, five of seven runs collapsed, against one of seven. |
| Send the ledger after a quarter of the runway in steps, not in time | On the Zen 5 the first skip stayed at step 9. |
| `MADV_POPULATE_WRITE` before receiving | 0.59 ms a MiB against 0.63, on the Zen 5. |

The reserve only moves the edge. In the same runs a backlog outgrew it at 60 steps a second, and 26 to 56 steps were skipped. The
old code held that rate, in an arena that its failure at 50 had already grown.

## Overload feeds itself

Once 16 steps are unspent, the ranks need their buffers back, and every piece is [forwarded](second-copy.md) to its standby. That
doubles the stores' work just when they are behind. On the Zen 5, with 150 steps a second offered to workers that manage about 130,
51 to 55% were accepted, and 77 to 92% with forwarding turned off. Deep lags and large pieces need it, so it stays. We would next
have a primary put off forwarding a young piece that its analyses have yet to read.

## The alert's delay

A store needs about 12 ms for its 16 pieces, in one thread, and the alert has to wait for the last. Priorities only decide how much
is added to that. Medians of six runs, in ms:

| Priorities | Alert |
|---|---|
| Only the PCA at nice 12 | 16.7 |
| **The growth rate too, and both as batch processes** | 15.4 |
| The same, with short time slices for the store and the alert | 14.5 |
| Both under `SCHED_IDLE` | 14.6 |
| The second row, and each piece passed on before the next is read | 16.1, for about 10 ms more CPU |

Short slices need a system call that neither Python nor most C libraries wrap. `SCHED_IDLE` would let a spinning analysis, or a
simulation on the same machine, starve the others.

## What did not help

- Non-temporal prefetches, meant to leave the interpreter's code in the L2 cache, changed nothing.
- In the scatter loop, packing four panels at once gained 4% at most, and adding to the totals in vectors lost 10%. Spreading its
  prefetches evenly gained 5 to 15% with twelve cores busy, but lost 15 to 18% with AVX-512 on the Zen 5.
- In the chain, longer stretches and keeping the extremes in registers gained nothing with twelve cores busy.

## Result

An executor now also makes a piece's view on arrival, from overlaps that it works out once. Three alternate runs against cc94e76, with
`wait=False`, on a host that other work often kept waiting:

| | Before | After |
|---|---|---|
| Steps a second with no skip, S | 56.9, 56.9, 48.1 | 61.2, 61.2, 61.2 |
| Alert in ms, S | 16.9, 23.7, 20.4 | 15.9, 19.5, 18.8 |
| The same, `--uneven` | 20.7, 20.4, 22.2 | 21.6, 21.0, 21.7 |
| The same, `--strided` | 13.3, 15.0, 16.6 | 15.8, 14.2, 13.9 |
| The same, L | 307, 295, 300 | 302, 254, 296 |
| GB/s for each worker core, S | 0.44, 0.36, 0.40 | 0.49, 0.43, 0.40 |
| The same, L | 1.06, 1.09, 1.03 | 1.02, 1.16, 1.10 |
| Stall in ms, S | 0.55, 3.63, 0.83 | 0.75, 0.56, 0.73 |
| The same, L | 36, 30, 33 | 32, 28, 35 |
| The workers' memory in MB, S | 582 | 983 |

Only the rate and the memory differ by more than the noise. On a quiet host, at 12 steps a second, the alert took 14.6 to 15.2 ms
against 16.3 to 18.9. Both targets are still missed.
