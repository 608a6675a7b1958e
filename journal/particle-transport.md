# Particles from the rank to the executor

[particle-language.md](particle-language.md) has the analyst's side.

## The problem

Everything on the path of a put knew its sizes ahead: the contract, the buffer behind a vote, the scheduler's count of a rank's slots, and the ledger.
A rank's number of particles is known only at its `put`. Padding to a guessed capacity sent 2.3 to 4.1 times the useful bytes, and one particle too many raised in the simulation.

## One cell for each rank

A kind of particle is declared to the cluster as an array with one cell for each rank. A read of that cell names one column and a filter.
The code that shares elements between pipelines then shares columns, and joining, leases, lags, second copies, failover and checksums need nothing new.

A first sketch had one read with a list of columns. Two jobs with overlapping lists would then have needed a second way to share.

## Room on the workers

| Option | Outcome |
|---|---|
| Workers report the bytes that they want, and the ledger lends them by pipeline. | Not built. A jump would wait for a round trip to the scheduler, a loan that shrinks races with a worker that uses it, and a tile with ten readers is counted ten times. |
| Particles get half of whatever floats. | Not built. A new job of a low priority would shrink the room of a running one. |
| Ranks always send, and a full worker drops the tile and asks again later. | Not built. It saves a round trip, but needs the memory to receive the tile, and doubles the traffic under overload. |
| **A fixed third of the room for data, reserved while any job reads particles. A rank offers a large tile by `Have`, and the primary answers `Want` when it has room.** | Chosen. The ledger sees one more fixed reservation, and each worker decides alone. |

The price is that even a tiny job on particles reserves a quarter of each worker's limit, and that a step can never use more than an eighth.
A job on blocks reserves three steps in two copies, so its steps are no larger.

The round trip is cheap. One rank sent the same bytes as a block and as particles, in one run each on a busy machine. These are CPU times for a step, in ms.

| Step | `put`: block | particles | Background threads: block | particles |
|---|---|---|---|---|
| 40 kB every 5 ms | 0.13 | 0.26 | 1.23 | 1.41 |
| 4 MB every 250 ms | 0.49 | 0.71 | 4.8 | 6.1 |

In the first row the particles skipped 2 of 600 steps, and the block none.

## What the first version got wrong

It worked from end to end (`d582cd02`), and broke the promises in four ways.

1. **We thought that the scheduler need not know the sizes.** By the grant it counted 64 slots on each rank, while a rank with large steps had one. It told that rank to keep a lagged step,
   so the rank could never vote again. Ten of the first 120 simulated seeds made no progress, and the four that were looked at had this sign. Ranks now report their slots with their votes, and the scheduler goes by the fewest.
2. **A slow reader kept what a quick one had fetched.** Two pipelines share a tile, and the quick one needs every step next. The room would fill with steps that only the slow one leased.
   This was found by reasoning. The primary now has the rank `Split` a tile when only some readers have room. Never sharing would cost a copy for each pipeline, and dropping held tiles would break "saved".
3. **A hung analysis of a low priority was never suspended.** Its ranks just stopped voting for it, so its window never filled, and its waiting tiles held `close` up. A hung pipeline whose tiles wait is now suspended, and those steps fail for it.
4. **A low priority's waiting steps took all of a rank's slots,** and the higher one skipped. Those slots no longer count against a higher priority's vote. If the bytes then do not fit, `put` gives the waiting steps up.

An independent tester found a fifth. Four ranks of 20 MB overflowed one worker's room beside three idle workers, and 98 steps in a row failed.
Refused tiles took no time and counted no bytes, so nothing called for a move. They now count with the size that they would have had, and a refusal is a reason to place the ranks again.

The same tester found a sixth. A low priority's oversized step filled the room before an alert's tiles of that step had come, and 19 of the alert's 20 steps failed.
Each priority now [reserves a room of its own](bugs/2882-lower-priority-takes-room-for-particles.md).

## The put

`python -m benchmarks.micro.particles` copies 4 of 8 columns of 1.5 million rows, which is 48 MB. These are median CPU times in ms, on a machine that others were loading.
The last column has the range of four runs, at load averages from 20 to 150. No quiet machine was free.

| Case | Filter by NumPy, one run | Filter in C |
|---|---|---|
| Bare copy by NumPy | 2.8 | 3.0 to 4.9 |
| All rows | 2.3 | 2.6 to 2.8 |
| 1% pass | 2.5 | 1.5 to 2.3 |
| 10% pass | 5.7 | 5.0 to 5.8 |
| 50% pass | 6.1 | 4.3 to 8.8 |
| 99% pass | 8.8 | 5.8 to 10.8 |
| Array of structs: bare copy | 12.9 | 12.9 to 22.9 |
| Array of structs: all rows | 8.0 | 7.5 to 9.9 |
| Array of structs: 50% pass | 39.9 | 9.7 to 15.3 |

A put of all rows is a bare copy, plus 0.1 to 0.2 ms of Python. **A filter that passes many rows is not:** it takes 1.2 to 2.8 bare copies.
The loop in C clearly pays only for structs, which it reads once for all columns. Three of its four runs prefetched the next batch. Timed in turns, that gained 15% when a tenth passed and lost 12% when half did, so it was removed.

A step that outgrows the spare buffer needs fresh pages inside `put`. We expected huge pages to be the quickest. In the test below, a jump to 24 MB then took 108 ms of CPU time.

| 48 MiB of fresh pages, 20 times | Least | Median | Most, ms |
|---|---|---|---|
| Huge pages | 3 | 205 | 228 |
| Small pages | 36 | 41 | 47 |
| Small pages with `MAP_POPULATE` | 33 | 35 | 41 |

The likely cause is that this virtual machine's host must supply the memory first. The last row was chosen, since it always beats the 1 GB/s that `put_timeout` counts on.

## Checks

- Seeds from 1,700,000 on run the usual faults with particles whose count jumps tenfold, whose hot rank moves, and with a flood every 29 steps. A step may fail only if it was beyond a limit.
- Sixteen rank processes put 100 steps to four workers, four of them 24 MB a step, beside a slow job that shared a column. One worker was killed, and another paused for 4 s.
  The running sum and the histogram's total were exact on all 99 accepted steps, and one step was skipped. When the hot ranks changed, they were on three workers within about 5 s.
  Hot ranks stay together while their worker has headroom.

## Open

- Jobs that drain from an earlier run hold their particles without that reservation, unless a job of the new run reads particles too.
- After a loss, workers take the copies that they must, even beyond their room for particles.
- If the next steps of one priority together need over half of their room, one may fail although waiting would have helped. A tile waits only for earlier steps, which is what rules out a deadlock between workers.

## A filter that passes many rows

Copying the rows that pass took up to twice as long as copying all. The loop now fetches a contiguous column one batch ahead, if a quarter of the rows pass.
For four float64 columns of 1.5 million rows, of which 30, 50 and 99% pass, it took 15, 13 and 22 ms before, and 8, 9 and 15 after. Bare copies took 9 to 14.
These are medians of nine in turn on a busy machine, and leave out making the mask. Fetching ahead slowed arrays of structs, and batches of 256 rows slowed sparse filters, so neither stayed.
