# Where a worker's time goes, and why tuning no longer reaches the goals

It goes on from [figures-of-the-engine.md](figures-of-the-engine.md) and [the-stores-python.md](the-stores-python.md). The quiet host is a 32-core Zen 3 with AVX2, and the busy one a Xeon of which we had four cores.
**All four goals are still missed.** Every answer in every run was right.

## The account

[A script](worker-account.py) samples the workers' cores with `perf` during the timed steps. Each column is one run on the quiet host, with the code of `afaa1164`. The benchmarks' own totals, in brackets, also have the idle time after the last step.
The figures are CPU ms for a step, of all workers together. The floor is in the second table.

| | S: 4 workers, 67 MB | L: 2 workers, 1,536 MB | The target: 8 workers, 2,450 MB | 256 small ranks: 4 workers, 52 MB |
|---|---|---|---|---|
| The pump: the kernel's copy | 11.5 | 318 | 1,594 | 0 |
| The pump: tags | 4.2 | 96 | 438 | 0 |
| Sending second copies, with their tags | 0 | 0 | 922 | 0 |
| The engines' loops | 24 | 427 | 2,811 | 35 |
| The engines' system calls and page faults | 4.8 | 22 | 645 | 9 |
| The engines' Python, with NumPy's and the C library's share | 23 | 25 | 821 | 116 |
| The stores' main threads: Python, likewise | 59 | 123 | 1,762 | 214 |
| The stores' main threads: system calls and tags | 20 | 38 | 503 | 59 |
| **In all** | **146** (158) | **1,049** (1,093) | **9,496** (9,779) | **432** (473) |
| The goal | | 640 | 8,000 | about 360 |

| | S | L | The target | 256 small ranks |
|---|---|---|---|---|
| Receiving and checking, at L's 0.27 ms a MB. [A bare loop](short-digests.md) took 0.31. | 18 | 414 | 1,320 | 14 |
| The second copies, sent at a rank's 0.3 ms a MB | | | 735 | |
| The loops, at L's 0.28 ms a MB for the main job, and else as measured | 19 | 427 | 2,811 | 35 |
| **The floor of this design** | **37** | **841** | **4,870** | **49** |
| Measured over the floor | 3.9 | 1.25 | 1.95 | 8.8 |

That floor has no Python at all. Its rows are the best rates that we have measured, and not the processor's peak.

## One step of S

[Another script](worker-timeline.py) notes every frame. These are medians of 25 steps on the quiet host, in ms after the last `put`. Each is the moment at which the slowest of the four workers got there.

| Hop | At | Took |
|---|---|---|
| The last summary is at its store | 1.8 | 1.8 |
| The alert is committed, and the ranks are told to send their elements | 5.3 | 3.5 |
| The last piece has begun to come | 8.9 | 3.6 |
| It is checked, and its engine is told | 14.7 | 5.8 |
| The last partial result leaves its engine | 23.9 | 9.2 |
| It has passed two stores, and is in the coordinator's engine | 25.0 | 1.1 |
| The last result is made | 27.0 | 2.0 |
| Its record is on two workers, and leaves for the analyst | 28.3 | 1.3 |

The benchmark's own median for that run was 27.9 ms, and 5.3 for the alert. Other runs gave 26.8 to 29.3.

## What stands in the way

- **S, 28 ms against 13.** The alert and the hops after the scan take 9.7 ms. Receiving and scanning 16 MB on two cores takes 4.6 at the floor, so this design ends near 14.
  That middle part now takes 18.6 ms, for about 18 ms of a worker's CPU time. So on the quiet host a worker mostly uses only one of its two cores, whereas on the Xeon the same part took 12 ms.
  Samples of each core show why. That kernel (6.18, where the Xeon has 7.3) mostly wakes the store, the pump and the engine on the same core, one after the other, while the other core is idle.
  Under that sampling S took 36.6 ms. It took 35.9 with [the scan's further thread kept off its caller's core](spread-scan.patch), 34.9 with that from 4 MB on, 35.0 with `SCHED_BATCH`, and 39.6 with executors no nicer than the store, in one run each.
  Keeping the pump and the engine off the store's core is the largest lead that is left, and worth up to 9 ms. [It has since been built](small-steps-0.9.md).
- **L, 1.4 GB/s a core against 2.4.** The kernel's copy, the tags and the loops are 80% of the time, and alone allow 1.8. The goal needs bytes that are never copied, or a cheaper PCA.
- **The target, 9.8 s against 8.** Moving and scanning bytes takes 6.4 s, and the rest 3.1. The goal needs half of that rest gone, or fewer copies of the time average.
- **Small ranks, 0.43 to 0.47 s against about 0.36.** Three quarters are Python: some 1,200 calls in the store and 600 in the engines, for each rank and step. No line has over 3% of a store's time, except the write.
  A rank costs its store about seven reads and writes a step, of which four are heartbeats, and four tiles. Only fewer of those would help, which is a change of the protocol. [A later account](many-small-ranks.md) found that neither is a large part.

**A host's first run of the target costs 11.4 s.** Its memory is slow to come, so only 9% of the stores' pages were huge ones, against 83% in the next run, and they never become so later.
The time average also ran apart from its engine, most likely because its first page faults counted as long tasks, and it stays apart. Its job took 3.2 s in place of 1.7. On the Xeon, small pages alone cost 7%.
On another fresh host, [timing small pages too](timed-small-pages.patch) gave 86% huge ones. The average ran apart again, and the step cost 11.7 s. So running apart is the likelier cause, and that patch stays out.

## What changed

| Change | What it gained alone, on the busy machine |
|---|---|
| Results leave before the progress report is built (`dded6b96`) | From the standby's answer to the analyst's record: 0.22 and 0.18 ms, against 0.66 and 0.65. From an outcome to its copy: 0.54 and 0.46, against 0.68 and 0.71. Five seeds of the simulator send the same messages as before. |
| [`time_statistics` adds only the new batch](time-statistics.md#cost) | Half of its time in `evaluate`, and a third on two workers. |

## What did not help

Unless it says otherwise, the two ways ran on the busy machine: side by side for CPU times, and in turns for delays.

| Idea | Result |
|---|---|
| [A dozen trims of the Python for each tile, tick and report](leaner-tiles.patch) | Small ranks took 0.215 s against 0.223, and 0.305 against 0.309. That does not pay for the special cases. We had expected a tenth. |
| A second thread for a scan from 4 MB on, in place of 16 | S gained 0.7 to 1.2 ms. On the quiet host, with the steps taking turns, it had 27.8 ms against 27.4, and 26.8 from 2 MB on. |
| The loop reads pieces of 1 MB itself, without the pump | S took 24.3 ms against 21.6, with the steps taking turns. |
| Huge pages for pieces of 1 MB | S took 28.9, 30.6 and 26.9 ms, against 30.3, 30.4 and 26.4. |
| Executors that never preempt their store (`SCHED_BATCH`) | S took 24.3 and 23.7 ms against 24.5 and 24.0, and small ranks 0.189 s against 0.185. |
| Gathering up to 16 MB of small pieces, in place of 2 | 0.223 s against 0.224. |
| No chores between heartbeats, even during a step | 0.226 s against 0.232, and an executor's death would be noticed later. |
| Rarer collections of garbage in the store | They take 1.4% of its time. A cycle would keep its buffers for longer. |
| Writing a saved mean through a window, in place of `pwrite` | One of 9.6 MB took 1.0 ms against 1.5 on the quiet host, and 1.8 either way on the Xeon. That is 1 to 2% of the target, and was not built. |
