# What a store's step costs, and why

The turns of the loop that this entry describes have since given way to [the pump](pump.md).

## The problem

After [the messages of a step had been cut](control-plane.md), the workers still used 23% more CPU on shape S than 0.6.0, and the scheduler twice as much.
The worst alert was worse too. The goals were a last result in 13 ms, 120 steps a second on S, and 300 with pieces of 64 kB.

Counting calls showed that a store built 19 progress reports in a step of 0.5 s. Each came with a look at every coordinator and every reader.

## What each change gained

These are ms of CPU for one step of 0.5 s, with 16 ranks of 1 MiB on each of two workers. Each row adds to the row above.
All versions ran side by side on a busy 32-core AMD EPYC virtual machine, where a step costs about twice what it does on an idle one.
Each cell has two runs. In a third, run first, the start-up of ten clusters reached into the timed steps, and stores took 57 to 93 ms. Every answer was right.

| Change | A store | The scheduler | A stand-in | A worker's executors |
|---|---|---|---|---|
| 0.6.0 | 57.2, 55.6 | 9.0, 10.0 | | 32.4, 31.8 |
| Before (`c535ed2d`) | 64.3, 64.4 | 19.2, 19.1 | 2.9, 2.7 | 35.0, 32.8 |
| A report only when it may have changed, and a look only at the pipeline that a message is about | 62.2, 58.7 | 20.1, 18.8 | 2.9, 2.8 | 34.7, 32.8 |
| Less on a store's tick | 57.5, 56.8 | 18.8, 19.3 | 2.7, 2.8 | 33.7, 33.2 |
| No round of offers while nothing has changed, and no polling loops | 57.4, 57.4 | 14.8, 15.3 | 2.8, 2.8 | 33.2, 33.1 |
| Shorter paths for tiles, votes and heartbeats | 56.9, 56.3 | 15.4, 15.6 | 2.7, 3.0 | 34.1, 33.4 |
| Stand-ins and the scheduler's heartbeats wake only for a heartbeat | 57.2, 56.4 | 14.7, 14.4 | 1.5, 1.4 | 32.4, 33.3 |
| Small second copies go unasked, and executors read their peaks without psutil | 54.7, 56.1 | 13.8, 14.3 | 1.4, 1.4 | 33.3, 33.4 |
| Reading in turns | 58.7, 54.3 | 14.7, 14.3 | 1.5, 1.5 | 35.6, 34.8 |
| The commonest sends first | 55.0, 54.6 | 13.6, 13.9 | 1.5, 1.4 | 33.8, 33.4 |

A worker is now within 1 to 2% of 0.6.0, where it was 14% above it in these runs. The scheduler is still about 45% above it.
The two rows of trimmed lines gain about 1% each, which is within the noise. Only the last step of these runs has second copies, so they say little about that change.

The flat readers (`2b4e7c2d`) came before all of these. In a hot loop they parse a heartbeat in 2.3 µs and a summary in 3.5, where the stacked generators took 3.0 and 4.5.

For the target's ten jobs we made the pieces 64 kB, so that only Python counts: `benchmarks.target --ranks 128 --workers 2 --heavy 1 --chunk 16 16 64`.
In two runs side by side, both stores took 0.83 and 1.15 CPU s a step before, 0.66 and 0.80 after the first change, and 0.67 and 0.79 after all.

## The worst alert

In nearly every run, the slowest step was the last. The benchmark's ranks then wait for their verdicts, so their elements leave with no pause, and are copied to the standby too.
Each hop of that step's alert waits while a store reads sixteen pieces.

Reading a few pieces in each turn of the loop (`19d66f39`) shortens those waits. We changed the size of a turn within three runs of S on a machine of its own.
That machine was slow: 0.6.0 had its alert after 22 to 29 ms there, and the worst after 82 to 93. Two runs completed each column.

| Pieces in a turn | The elements' pause, ms | The alert | The worst alert | The PCA | Steps a second in a flood |
|---|---|---|---|---|---|
| All | 12 | 32, 34 | 106, 137 | 46, 52 | 42, 41 |
| All | 8 | 32, 33 | 69, 103 | 45, 47 | |
| 16 | | | | | 40, 38 |
| 8 | | | | | 33, 33 |
| 4 | 8 | 30, 31 | 69, 88 | 42, 45 | 32, 29 |
| 2 | 8 | 25, 26 | 54, 65 | 39, 44 | |
| 1 | 8 | 26, 26 | 46, 60 | 43, 45 | |
| 1 | 3 | 27, 26 | 53, 68 | 44, 48 | |

We had hoped for a size that gives both a quick alert and the full rate, and there is none. So a turn has 1 MiB while every earlier step is committed, and no limit otherwise.

## Second copies that no put waits for

A small run tested on one step in 16 whether verdicts were prompt again. But a step is accepted only with all the pending steps before it, so each trial copied the whole backlog.
At 25 steps a second, 30% of the tiles were still copied. The trials are now rarer behind a backlog, so that they copy one step in 16 at most.

These ran side by side with 32 ranks of 64 kB, on a machine so busy that they reached about 9 steps a second, with a backlog of about three steps.

| After three late steps | A store's CPU, ms a step | The alert, ms |
|---|---|---|
| Every step is copied, as in 0.6.0 | 48, 42, 33 | 307, 287, 260 |
| One trial in 16 steps (`bd8dcf6d`) | 32, 30, 29 | 228, 232, 238 |
| Rarer trials behind a backlog | 31, 31, 26 | 245, 264, 222 |

So the first change stays. The second makes no difference that shows at so short a backlog.

## Beside 0.6.0

`082635d1` and all the changes above ran in turn, three times, on a machine of their own, pinned as by `benchmarks.live --pin`. Every answer was right.
The host held back the cores during the second run of the new code, and less so during those of 0.6.0, whose median alert is about 9 ms on an idle machine.
The delays are for 16 steps of 0.24 s, in ms. A rate holds by the ladder's rule, but over only 2.5 s.

| Measure | 0.6.0 | Now | Without turns | A pause of 8 ms | Of 5 ms |
|---|---|---|---|---|---|
| S: the alert | 14.9, 15.7, 10.1 | 8.0, 9.3, 7.3 | 7.8, 10.1, 7.0 | 16, 31, 11 | 18, 23, 19 |
| The worst alert | 63, 59, 57 | 29, 34, 30 | 64, 69, 55 | 38, 57, 34 | 34, 41, 24 |
| The last result | 36, 36, 33 | 31, 34, 29 | 32, 37, 29 | 29, 49, 27 | 29, 36, 29 |
| The worst last result | 66, 68, 69 | 73, 71, 58 | 67, 75, 59 | 83, 113, 60 | 63, 79, 43 |
| A worker's CPU | 41.8, 42.7, 39.6 | 44.2, 51.4, 41.5 | 41.9, 51.3, 37.6 | | |
| The scheduler's CPU | 3.6, 3.8, 3.5 | 4.6, 6.2, 4.6 | | | |
| S: the highest of 35, 50 and 70 steps a second that holds | 35, 35, 50 | 35, 35, 35 | | | |
| S: steps skipped of 125, at 50 a second | 22, 8, 0 | 54, 21, 7 | | | |
| 32 ranks of 64 kB: the highest of 40, 60, 85 and 120 | 40, none, 40 | 85, 85, 85 | | | |

The turns halve the worst alert, for up to 10% of a worker's CPU. Even with them, a shorter pause about doubles the alert and gains the last result 2 ms at most. So it stays at 12 ms.
**The top rate on S has not risen, and is probably a little below that of 0.6.0.**
At 64 kB and 40 steps a second, a store took 21.1, 21.1 and 17.0 ms a step when it copied every step. With one trial in 16 it took 14.9, 14.8 and 11.3, and with the rarer trials 10.2, 12.7 and 10.2.

## What stops it

These are the shares of a store's samples under `perf`, after the first four changes.

| Work | 1 MiB, 5 steps a second | 64 kB, 26 steps a second |
|---|---|---|
| The interpreter | 61% | 72% |
| Reading sockets | 14% | 6% |
| Writing to sockets | 5% | 6% |
| The rest of the kernel | 8% | 6% |
| MessagePack | 3% | 4% |
| The event loop | 3% | 2% |
| Checksums | 2% | 1% |

A step of 16 pieces makes 16,000 calls in a quick run, and 22,000 at 0.4 s, where 0.6.0 made 28,500. No function has over 4% of the interpreter's time.
**We had guessed that fewer calls would mean as much less time, and they do not.** The same parsing that takes 3 µs in a hot loop takes several times that in a store.
Our explanation, which a virtual machine without counters cannot check, is that a store runs hundreds of different functions a few times each, and finds its caches cold after each sleep.
Leaving out whole wakings and whole reports paid. Trimming lines did not.

At 35 steps a second, a step of S takes 13 to 18 ms in a store and 15 to 23 in its executors. Two cores have 17 ms in all for each of 120 steps a second.
At 64 kB the two take 9 to 10 and 7 to 9 ms, where 300 steps a second allow 6.7.

The goals need a store to spend about 3 ms on a step. That takes a path from socket to executor, and for votes, that runs no Python for each rank.

| Idea | Why it was not built |
|---|---|
| A native module that reads sockets, checks segments and splits frames | Those layers are about a fifth of the interpreter's time, so it could not double the rate. |
| One message to an executor for all the pieces of a turn | They already share one write, and all encoding is 2% of the interpreter's time. |
| No separate summary beside small elements | It would halve the tiles at 64 kB. But on a slow link the alert would wait for the transfer again. |
| A store holds the elements back until the alert is committed | That waits for the slowest rank of the whole run, so it needs a timer after all. |
| One confirmation in place of the segment's and the `Got` | The `Got` already shares its write. The segment's is a third of a store's writes, and 4% of its time. A rank would have to reuse a buffer that its link may yet send again. |
