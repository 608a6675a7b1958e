# The path of a large state

## Problem

A `time_average` carries three times its field: the mean in float64, and the previous step. On each step the mean was made with three temporary
arrays and copied into a packed state. All of the state then went through a socket to the store, and through another to the standby.
The goal was a quarter of that CPU time. **It is missed:** about a half is left.

The figures are the workers' CPU time for a step of 81 MB, in ms. Every answer was right. The command is:

```
python -m benchmarks.target --ranks 12 --workers 2 --heavy 0 --processes 2 --chunk 165 160 64 --steps 12 --period 0.6 --jobs average
```

## What was built

These are single runs on a machine with a load of 50 on 32 cores, where repeats differed by a fifth. They show where the time moved, and little more.

| Step | Stores | Executors | All | Memory, GB |
|---|---|---|---|---|
| Before | 638 | 347 | 985 | 2.05 |
| The update is one chain, and the mean is saved as a blob, which is not packed | 656 | 242 | 897 | 1.67 |
| Executors write states into the store's memory, and a piece that a state keeps is not copied | 463 | 244 | 707 | 1.46 |
| The native thread hashes the standby's copy, and lends its pages to the socket | 381 | 192 | 573 | 1.43 |

On a machine of its own, with a period of 0.3 s, one pair of runs gave 645 before and 358 after, and the result came in 119 ms against 230.
Two more runs of the new code took 520 and 532, while that machine's host was busy. The old code printed nothing within the 20 s allowed for those.

- **The mean is not updated in place.** As a blob it is read from the store and needs no packing, which is what an update in place would have saved.
  Only the state's view is read-only. At first the output was too, which would have broken an analyst's function that overwrites its argument.
- **Executors use `pwrite`.** [An earlier design](state-copies.md#how-many-versions) was dropped because it gave analysts' code a writable view of the store. This one does not.
- **Lent pages of the store are not retired** when a link closes, as a rank's are. That would mean faulting gigabytes in again during a failover.
  A paused peer that later reads a reused buffer rejects it by its checksum, and counts a damaged frame.

## What lost

| Option | Commit | What happened |
|---|---|---|
| A thread collapses each buffer into huge pages after a second | "Move the store's lasting buffers into huge pages" | 613 ms against 689, side by side, in calm steps. But a backlog makes new buffers, and each was then cleared twice and copied once, just when the worker was behind. A collapse that raced with a release also left memory behind. That is the [third try](huge-pages.md). |
| Reads of 256 kB, so that the checksum finds them in the cache | "Receive large payloads in stretches that stay in the cache" | For 384 MB of pieces, the checksum fell from 40 to 10 ms, but the stores took 389 against 384. The further calls and turns of the GIL used the gain up, so it needs a loop in C. |

## What is left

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

## One machine of the target

`benchmarks.target` has not yet run at its full size: with a limit of 32 GB for each worker, not all ten jobs started. At a quarter of the size on the busy machine,
with a step every 3 s, the alert got all 8 steps. The other jobs got 4 before these changes and 5 after, at 12.4 and 12.0 CPU s each. So no gain shows there.
Those runs had a backlog, and lasted far longer than their steps. The shares of the later one's CPU time were:

| Process | Share |
|---|---|
| The stores' event loops, mostly Python | 35% |
| The stores' threads, which receive, send and hash | 27% |
| The executors of `time_average` | 24% |
| The executors of the nine other jobs | 14% |
