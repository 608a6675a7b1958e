# The path of a large state

The standby now computes the saved mean itself, which this entry reckoned would lose: see [rebuilt-blobs.md](rebuilt-blobs.md).

## Problem

A `time_average` carries three times its field: the mean in float64, and the previous step. On each step the mean was made with three temporary
arrays and copied into a packed state. All of the state then went through a socket to the store, and through another to the standby.
The goal was 120 ms of CPU time for 81 MB. **It is missed:** 214 are left, of 645 by the same command. The first half of this file saves copies, and the [second](#a-log-in-place-of-a-copy) sends less.

The figures are the workers' CPU time for a step of 81 MB, in ms. Every answer was right. The command is:

```
python -m benchmarks.target --ranks 12 --workers 2 --heavy 0 --processes 2 --chunk 165 160 64 --steps 12 --period 0.6 --jobs average
```

## Fewer copies

These are single runs on a machine with a load of 50 on 32 cores, where repeats differed by a fifth. They show where the time moved, and little more.

| Step | Stores | Executors | All | Memory, GB |
|---|---|---|---|---|
| Before | 638 | 347 | 985 | 2.05 |
| The update is one chain, and the mean is saved as a blob, which is not packed | 656 | 242 | 897 | 1.67 |
| Executors write states into the store's memory, and a piece that a state keeps is not copied | 463 | 244 | 707 | 1.46 |
| The native thread hashes the standby's copy, and lends its pages to the socket | 381 | 192 | 573 | 1.43 |

On a machine of its own, with a period of 0.3 s, one pair of runs gave 645 before and 358 after, and the result came in 119 ms against 230.
Two more runs of the new code took 520 and 532, while that machine's host was busy. The old code printed nothing within the 20 s allowed for those.

- **The mean was not yet updated in place.** As a blob it needs no packing, and we guessed that this was all that an update in place could save. That was wrong.
  Only the state's view is read-only. At first the output was too, which would have broken an analyst's function that overwrites its argument.
- **Executors use `pwrite`.** [An earlier design](state-copies.md#how-many-versions) was dropped because it gave analysts' code a writable view of the store. This one does not.
- **Lent pages of the store are not retired** when a link closes, as a rank's are. That would mean faulting gigabytes in again during a failover.
  A paused peer that later reads a reused buffer rejects it by its checksum, and counts a damaged frame.

## What lost

| Option | Commit | What happened |
|---|---|---|
| A thread collapses each buffer into huge pages after a second | `c83fb34f` | 613 ms against 689, side by side, in calm steps. But a backlog makes new buffers, and each was then cleared twice and copied once, just when the worker was behind. A collapse that raced with a release also left memory behind. That is the [third try](huge-pages.md). |
| Reads of 256 kB, so that the checksum finds them in the cache | `8bd13f46` | For 384 MB of pieces, the checksum fell from 40 to 10 ms, but the stores took 389 against 384. The further calls and turns of the GIL used the gain up, so it needs a loop in C. |

## What was left after that

By `perf` on the busy machine, of 573 ms:

| Part | ms |
|---|---|
| The kernel receives the piece and the state, and lends pages | 188 |
| Python in the stores, with the ticks of 0.6 s | 101 |
| The update, and the sum of the mean | 82 |
| The executors' system calls, mostly `pwrite` | 69 |
| Checksums, at both ends | 62 |
| Python in the executors, and the rest | 71 |

Three quarters of the bytes that are received are state. So the goal needs a design that does not copy the state on every step.

## A log in place of a copy

| Design | Fields sent to the standby, a step | Why, or why not |
|---|---|---|
| Copy the state on every step | 3 | It was the start. |
| Copy it every k steps, while the ranks keep the pieces between | 3 / k | A step would be `accepted` while its second copy is on a rank. If the simulation and one worker then die, it is lost, which breaks the first promise. Telling the ranks k steps later would keep it, but a rank of 48 MB has only four buffers. [`b0f3ed6`](state-copies.md) built this for all analyses. |
| Do the update on the standby too | 1 | It saves half a field's transfer against the log, and costs a second executor, which takes 72 ms here. By the next table, a field and a half cost about 80 ms. So it would lose. Reckoned, and not built. |
| **The state is an old mean and a log of the steps since** | 1.5 | Both workers always hold all that the state consists of. So commits, failovers, snapshots and peeks did not change at all. |

The log's steps are blobs, and are the very buffers that the pieces came in. The chunks take turns to save their means again. Replaying does the same operations in the same order,
so no bit depends on the turns or on a failover. A state that is saved, or cut for other ranks, is replayed first, so files have the plain mean as before.

The executor keeps the latest mean as a cache, and updates that in place. For a piece of 4.8 MB that takes 1.4 ms, where replaying one to four steps takes 1.9, 2.2, 3.3 and 4.3.

Each change by itself, on a machine of its own, in three runs each. The host was busy during some. The command is that above with `--period 0.25 --warm 6`.
A quarter of the target is `--ranks 128 --workers 2 --heavy 1 --period 1.2`, with all ten jobs.

| | Commit | 81 MB: CPU, ms | Its result, ms | A quarter of the target: CPU, s |
|---|---|---|---|---|
| Before | | 364, 303, 333 | 129, 110, 129 | 3.96, 4.42, and one that timed out |
| The log, replayed on each step | `95525265` | 310, 227, 254 | 111, 91, 96 | 4.08, 3.39, 3.56 |
| And receiving in C, which [lost](data-path.md) | `4b61daed` | 267, 245, 255 | 103, 87, 94 | 3.26, 4.58, 3.73 |
| And the update in place | | 212, 248, 214 | 73, 98, 78 | 3.25, 3.28, 3.02 |
| And huge pages, which [lost](data-path.md) | `afdaa68d` | 215, 218, 214 | 84, 78, 81 | Not measured |

An executor also no longer asks the store before it saves a piece where it lies. All rows have that, and it was not timed by itself.

**The price is memory.** On average a state holds 4.5 fields of float32 where it held 3, and 2.5 of float64 where it held 2. A running job needs as much as before,
since a step renews less. But each checkpoint's state is that much larger: one recipe of float64 needs 4.1 GB a worker to keep two checkpoints, and needed 3.6.
A log of four steps would have made a float64 state 3.5 fields, so that type has a log of two. The plan counts the average over the turns, which a worker's own chunks can exceed for a step.

Two things went wrong on the way. Turns by a chunk's number would have given all of a worker's chunks the same turn, since a worker often has every eighth rank.
And a mean of up to 1 MB in one chunk lies at the coordinator, so its whole log travelled to the piece's worker and back. Such means keep no log.

The first step used to copy the state's initial zeros, which made three real fields that nothing read. That peak also made the executor give freed memory back for good. The zeros now take no memory, as a POD's do.
With 154 MB on a busy machine, the first step took 3.0 s against 5.9, in one run each, and later steps were as before.

## What stops the rest

Of the 214 ms, the stores take 141 and the executors 73. The stores still receive 2.5 fields and send 1.5, with a checksum at each end. Any design that keeps the first promise
without delaying `accepted` must receive two and send one. [The data path](data-path.md) has the profile, and the figures for one machine of the target.

## Under faults

The promises' tests on cut, slow and damaging links pass, and so did a run that lost 1% of all packets and one worker. A log keeps every bit through a real crash, and gives right averages in the simulator.

`tests.promises.congested` is in doubt. On a machine with a load of up to 190, `close` ran into its 30 s in 3 of 4 runs, and named a step as undelivered. Lending pages between workers is not the cause, or not the only one:
that also happened in 1 of 4 runs without it, and in 1 of 3 at `0b740011`, which precedes this file's changes. Version 0.6.0 took 21 to 28 s in four runs. It needs a quiet machine.
