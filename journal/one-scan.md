# One scan for all of an engine's kernels

It builds on [engines.md](engines.md). For small pieces it supersedes [task-batching.md](task-batching.md).

[native-countdown.md](native-countdown.md) supersedes what it says of the Python for each rank and job.

## Problem

Each job read each piece from memory, through about 30 µs of wrappers. Native kernels can now stop and go on with the same bits (`simd/kernel.h`), so they can share each stretch.

## The design

The graph of tasks stays. A task whose function is one native pass is bound to its kernel on its first step, and ranks with equal layouts share the binding.
Afterwards it gets no turn: once its inputs are there, it waits for the next scan. Any surprise, such as a new layout or an overflow, sends it down the ordinary path, which gives the same bits.
So failovers, lags, the simulator and `evaluate` need no second path.

The study proposed a table of native calls for all ranks, with no task for a piece at all. We did not build that. It fits only tasks that read nothing but pieces,
which were a third of the second mix. On the target we estimate that it could save 13 ms of a worker's 500. So Python still runs for each rank and job: about 20 µs, where it took 30 or more.

## What each part gains alone

One engine's real loop was fed from memory, with a tile in each read. Figures are the CPU ms of the best of six steps, in three runs in turns.
Other programs kept about 45 threads runnable on the 32 cores, so a run can be half as slow again as the next. Compare the columns.

| Jobs and pieces | All | Without the scan | Without gathering |
|---|---|---|---|
| The main job, 4 of 48 MB | 38, 32, 32 | 46, 57, 37 | |
| Seven of the target's, 32 of 4.8 MB | 65, 60, 52 | 107, 93, 77 | |
| The same, 256 of 4 kB | 72, 63, 48 | 85, 82, 99 | 85, 96, 87 |
| The second mix, 64 small ranks | 37, 56, 46 | 51, 67, 68 | 68, 70, 70 |

In a quiet moment a piece of 48 MB took 6.6 ms, against 4.7 for the PCA and 2.8 for the derivative alone. The PCA's multiplications are the roofline.

**Gathering.** A round costs each pipeline about as much as a small piece's tasks. Waiting for all pieces had failed before, because all the work then follows the last one.
An engine now waits until it has 2 MiB, or until it has half as many ranks as it still awaits. The batches shrink, and the last piece waits for almost none. No timer is involved.

**The stretch.** These are medians of 24 steps, with the variants in turns in one process. The smallest good size was kept, since some processors have only 512 kB of their own cache.

| KiB of all operands | 32 | **128** | 256 | 512 | 1,024 | 128, with no fetching for other kernels |
|---|---|---|---|---|---|---|
| The main job | 42.7 | **40.7** | 41.8 | 41.4 | 42.4 | 42.0 |
| Seven jobs | 62.0 | **53.4** | 56.2 | 52.2 | 58.9 | 59.6 |

**Threads** are started for one call, one for each piece at most. They inherit the caller's niceness, so priorities need nothing new. A pool would have had to be demoted and replaced too.

**Passes over static arrays alone**, such as the sum of a Jacobian, ran when a step began, and so outside any scan. Their small values are now kept. That was not timed alone.

## Scanning as the bytes land

[one-scan.py](one-scan.py) bounds the gain: a scan that follows a copying thread took 9.5, 9.8 and 10.7 ms a piece, against 10.7, 11.5 and 12.4. A later run showed no gain (12.1 against 11.9). We had hoped for more, but the PCA already hides most waits for memory.
In the product, odd steps were followed and even ones were not, with 8 pieces of 48 MB and a worker on two cores. These are medians of 18 steps, on a very busy machine.

| Two runs | Whole tiles | As they land |
|---|---|---|
| The engine's CPU ms | 102, 95 | 92, 92 |
| From the timestamp to the last result, ms | 140, 128 | 117, 128 |

Three pairs of separate runs were lost in the noise: 2.0, 2.0 and 1.6 GB/s a core with it, and 2.2, 1.6 and 1.7 without. It was kept for the small gain, and because on a slow network it leaves no scan to do after the last byte. That was not measured.

A head start is only a hint, like a summary. The tile's `Arrived` must name its landing, and the task's operands must lie at the same addresses.
A first design confirmed it as soon as the tag had matched. But the store may drop such a tile and use its buffer again while the engine still reads, and the tile may then come once more to the very same place.
Behind the proxy that flips bits, 41 of 84 pieces of 19 MB were damaged as they landed, 51 head starts were used, and all 84 answers were right.
The engine looks at the progress once a millisecond. Waiting inside the native loop would have blocked the other pipelines behind a slow link.

## What is left

With small ranks, the runner's own bookkeeping is now about half of the engine's time, spread evenly over tiles, views and countdowns. Only a table for many ranks, as the study proposed, would remove it.
