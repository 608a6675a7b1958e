# All steps on one machine of the target

## Problem

`python -m benchmarks.target` should analyse all 20 steps with 8 CPU s for each. After [the work on the data path](data-path.md) it analysed 10 to 14, at 16 to 25 s.
We had guessed that the machine lacked CPU time, and that the stores' passes over memory were to blame. **That was mostly wrong.**
Printing each job's delay showed that nine jobs answered within about a second, and only the time average fell behind. Jobs of one priority share a window, so eight others skipped with it.
The average's steps run one after the other, and most of each step went on waiting.

**All steps are now analysed. The goal for the CPU time is missed, at 12.0 to 13.2 s.**

## Result

These ran in turn on a 32-core AMD EPYC virtual machine of their own. Every answer was right. The first run also paid for that machine's first use of its memory.
The later commit has other changes too, such as [cheaper messages](wakings.md).

| | `b4ebbfcf` | `cb755bef` | Goal |
|---|---|---|---|
| Steps of 20 for the alert | 20, 20, 20 | 20, 20, 20 | 20 |
| For the nine other jobs | 11, 12, 12 | 20, 20, 20 | 20 |
| The workers' CPU s for each step that all analysed | 21.1, 18.4, 17.6 | 13.2, 12.5, 12.0 | 8 |
| Of those, the stores | 12.2, 10.1, 9.6 | 6.0, 5.7, 5.5 | |
| The time average's executors | 4.7, 4.1, 3.9 | 3.3, 3.1, 3.0 | |
| The other executors | 4.2, 4.3, 4.1 | 3.9, 3.7, 3.5 | |
| The last result, median ms | 5,301, 5,004, 4,535 | 921, 784, 739 | |
| The alert, median ms | 66, 86, 87 | 129, 129, 122 | |
| The alert, worst ms | 292, 314, 386 | 175, 249, 201 | |
| The stall, median ms | 56, 48, 56 | 72, 73, 62 | |
| The stall, worst ms | 120, 98, 115 | 91, 97, 98 | |
| The workers' memory, GB | 48, 47, 47 | 42, 42, 42 | |

The medians of the alert and of the stall have risen. A skipped step sends no elements, and so lowers both. The [earlier runs](data-path.md#one-machine-of-the-target) that did 16 or 17 steps had 116 to 128 ms, and 61 to 70.
Skipped steps also add their fixed costs to the others, so some of the gain in CPU time comes merely from skipping none.

There is little slack. On a machine whose cores waited 84 s for their host, nearly the same code did 18 steps under `perf`. With 264 s of waiting, and memory that had never been used, it did 6.

## What each change gained

A quarter is `--ranks 128 --workers 2 --heavy 1`, which loads each worker as the target does. It ran on a busy machine, where repeats differed by a fifth.
So two versions ran side by side where the table says so. Those are single pairs.

| Change | Commit | By itself |
|---|---|---|
| The coordinator's values leave before the ranks' tasks run | `9bf050c8` | A quarter, with a step every 0.8 s: the average came after 0.65 s and skipped nothing. Before, it fell 2.4 s behind and skipped a step. |
| One loan of memory covers 50 ms of tasks | `97c5b482` | An executor waited for its store about 10 times in a step, and no longer 428 times. Those had been 15% of the store's main thread. |
| The event loop receives payloads of under 16 MiB, 512 kB at a time | `117f67e1` | A quarter, side by side: the stores took 1.21 s against 1.47. |
| It sees to the other links after each 2 MiB | `2bdf316a` | See [the alert](#the-price-of-receiving-in-the-loop). |
| Large buffers have huge pages | `31162ddc` | The target, in turn on a machine of its own: 13.6, 13.1 and 13.5 s, against 17.7 (the machine's first run), 14.3 and 14.0. A quarter, side by side: 2.48 against 2.85. |
| A piece goes to the standby with the checksum that it came with | `cb755bef` | A quarter, side by side: a store's sending thread took 124 ms a step against 152. |
| The average starts from zeros that take no memory | `41a4a864` | Not timed alone. Copying the zeros took 1 GB in the first step, and that peak made the executor borrow for the next 32 steps. |
| Only the drivers that an item concerns hear of it | `2f819a97` | 800 calls a step in place of 3,860. That is 1% of a store's Python at most. |

### The workers took turns

An average needs one number from the coordinator: the latest interval's share of all time. An executor sent its values only once it had no task left to run, so that they shared a message.
But that number made the tasks of its own 64 ranks ready. So the other workers got it when the coordinator's worker had finished, and each step took twice as long as it needed to.

No profile showed this, since waiting costs no CPU time. It was plain at once in a table of when each store first and last saw each kind of message of a step.
We had first saved a quarter of the CPU time, and still did only 16 steps.

### The price of receiving in the loop

Handing a piece of 4.8 MB to a thread and back cost more than it saved. But the loop then read many whole pieces in one turn, while an alert waited.
These are two pairs of runs side by side, of `benchmarks.live` with 64 ranks of 4.8 MB on one worker.

| | The alert, median ms | Worst | GB/s for each core |
|---|---|---|---|
| Threads | 12.6 | 18 | 1.14 |
| The loop | 16.3 | 93 | 1.35 |
| Threads | 13.5 | 24 | 1.06 |
| **The loop, 2 MiB of a link in each turn** | 15.0 | 31 | 1.15 |

So such an alert may still be a millisecond or two later than with threads. Pieces of 48 MB keep their threads: in the loop they cost the same, 418 ms a step against 411, and the alert took 20 ms against 8.

### Huge pages, the fifth time

The [fourth try](data-path.md#buffers-that-are-born-with-huge-pages) was dropped because a fresh buffer cost five times as much. We have now found why.
That virtual machine gives its free huge pages back to its host, which must then supply them again. For 500 MB, the first use took 2.3 to 4.3 s from the host, and 0.06 s if the pages had just been freed. Small pages took 0.6 s.

So the same call is either ten times cheaper or several times dearer, and a failover waits for it. A store therefore times each huge page, and asks for them only while they have cost less than small ones would have (`28e9b3a1`).
On that machine a quarter's five first steps took 44 s with huge pages alone, and 13 to 27 s with this rule, at varying loads.

## What gained nothing

| Try | What happened |
|---|---|
| A pipe of 1 MiB for lent pages, and AVX-512 for the sender's checksum | Sending 480 MB took 62 to 104 ms with both, 61 to 77 with the second alone, and 67 to 114 with neither. |
| Copying into the socket, in place of lending small pages | 95 to 129 ms against 91 to 185. On loopback, lending pays only with huge pages: 65 to 72 against 90 to 99. |
| `MADV_POPULATE_WRITE` for fresh buffers, and `MADV_POPULATE_READ` in executors | 547 ms against 587 for 500 MB, and 72 to 116 against 103 to 106. |

## Under faults

Ten jobs ran on 24 such ranks and three workers, while the average's executor was killed, a worker was paused for 4 s, and another was killed. In two runs every answer was right.

Recovery is no slower. With `benchmarks.live --shape L --ranks 16 --workers 2 --period 1.5 --kill-worker-at 1`, in turn on the busy machine, the worst result took 448, 381 and 388 ms. With `b4ebbfcf` it took 463, 410 and 442.

## Shape L

**Both goals are still missed.** One worker with 16 ranks of 48 MB ran beside the earlier commit on the busy machine, twice, under `perf` and with a step every 1.2 s. Every answer was right.
Longer steps add idle ticks, so these figures are better than those of the usual command.

| | `b4ebbfcf` | `c33c5a9d` | Goal |
|---|---|---|---|
| GB/s for each core | 1.61, 1.60 | 1.73, 1.66 | 2.8 |
| The last result, median ms | 228, 250 | 225, 232 | 175 |
| The alert, median ms | 9.0, 8.6 | 9.1, 10.2 | |
| The alert, worst ms | 13, 82 | 23, 17 | |

Of a step's 437 ms, the two kernels take 191, reading the sockets 103, the checksum 34, and Python 65. The goal allows 274, which the first two alone exceed.

## What stops the rest

This is one worker's step under `perf`, in CPU ms, just before the last two changes. The goal allows 1,000. The run did 18 steps, by which the totals are divided.

| Part | ms | Its passes over the worker's 329 MB |
|---|---|---|
| Receiving 2.5 fields: the kernel's copy, and the rest of its reads | 230 | 5 |
| Lending 1.5 fields to the standby's socket | 100 | |
| Checksums, at both ends | 105 | 1.5, and now 0.5 |
| The average's update and sum, and writing a quarter of its means | 270 | 9 |
| The kernels of six other jobs | 315 | 7 |
| The store's Python | 320 | |
| The executors' Python | 245 | |
| Small messages, wakings and faults | 120 | |
| All | 1,705 | 22.5 |

**The roofline.** A lone core reads 32 GB/s, so 21.5 passes would take 220 ms. But with ten cores reading at once, each got 6 to 10 GB/s, and here sixteen do, beside the ranks' copies.
At those rates the passes take 700 to 1,180 ms, and we measure about 850. So on this machine the passes alone nearly use the goal up, even with no Python at all.

The time average has 12.5 of them, since its state must be on two workers before a step counts. Fewer passes would need one of these, none of which was built:

| Idea | Passes saved | Why not yet |
|---|---|---|
| One process reads each piece once for all jobs | 6 | A job's crash or hang would stop the others. [Two jobs](data-path.md#fusing-against-isolation) gained nothing by it on an idle machine. |
| The average's update and the sum of its output share one pass | 2 | The compiler fuses nothing across a scan's output. |
| A log of eight steps, in place of four | 1.25 | The ten jobs would no longer fit in 32 GB. |

The store's Python is flat: about 290,000 calls for 3,000 messages in a step, of which no function of ours has more than 6%. Halving it needs states that travel for all of a worker's ranks together, and fewer messages for each rank.
