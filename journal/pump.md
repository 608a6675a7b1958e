# The pump: who reads a store's links

[the-stores-python.md](the-stores-python.md) has a later account of the store, and of the pause.

## Problem

A study found that the stores' Python was a fifth of the target and most of shape S. The event loop read every piece under 16 MiB itself, and paid Python for each read and each tag.
Larger pieces went to three Python threads, which took the GIL between reads. `turns.py` paused and resumed links to keep summaries from waiting behind pieces.

## Options

| Way | Verdict |
|---|---|
| A thread reads every link, and parses frames too | Not built. Each small message would cross two threads. The thread would need a duplicate of every socket, or a transport of our own, because uvloop closes a descriptor before it says so. And TLS lies between segments and frames. |
| **The loop reads messages, and threads fill large bodies** | Taken. One parser in C serves every link of every process, so the Python one is gone. A link has a second descriptor only while a body comes. |
| Buffers handed to the pump ahead of need | Not built. It would spare Python one of its two turns for each tile, but the engine and the grants both want to hear when a body begins. |
| The scan runs inside the receiving ring | See below. |

The pump's threads read the first job that has bytes, by priority and then by step, 256 kB at a time. They wake Python when they run dry, or 2 MiB after a job has finished.
A second thread joins in only for bodies of 4 MiB or more. Bodies that follow each other are confirmed by one header.

`tests/unit/net/fuzzing.py` compares the parser and the threads with a model in Python, on damaged, forged and cut streams, under AddressSanitizer and UndefinedBehaviorSanitizer. It found no fault in 500 streams, with 5,131 intact and 4,242 damaged segments.

## What each change gained

All runs had four cores of a Zen 5 that other work kept busy, so distrust differences under 10%. Every answer was right.

The pump (`856bbe05`) ran in turns with the commit before it. The job was `benchmarks.target --ranks 64 --workers 2 --heavy 0 --chunk 75 125 64`.

| Four pairs of runs | Before | With the pump |
|---|---|---|
| The stores' CPU ms a step | 584, 619, 591, 723 | 513, 596, 473, 692 |
| The alert, ms | 46, 39, 34, 93 | 43, 35, 28, 51 |
| The last result, ms | 335, 309, 326, 579 | 288, 319, 243, 347 |

That is 4 to 20% of the stores. We had hoped for more, since the study put parsing alone at 27% of their Python.

With a step every few seconds, most of a store's CPU time was its ticks and heartbeats, each of which finds the caches cold. So between steps it now does its chores only on every fourth tick.
With 16 ranks and a step every 4 s, its main thread took 93 ms a step against 113, in one pair of runs.

## What did not work

**A pause of 1 ms after each flush,** to make the batches larger. The main thread took 160 ms a step against 170, in one pair of runs, which does not pay for the delay.

**A shorter pause on the ranks.** Twelve ranks of shape S shared two cores with the analyst, and one worker had two. These are medians in ms, from one or two runs of 36 steps.

| Summaries and elements leave after | The alert | The last result | The stall's 99th percentile |
|---|---|---|---|
| **3 and 12 ms** | 8.6, 7.7 | 28.5, 27.1 | 2.5, 0.9 |
| 3 and 5 | 15.7, 13.6 | 24.3, 23.0 | 2.9, 1.8 |
| 3 and 3 | 15.8 | 24.5 | 7.0 |
| 1 and 3 | 13.7, 10.6 | 24.5, 19.0 | 6.3, 3.7 |
| 1 and 1 | 13.3, 12.8 | 21.6, 19.6 | 4.5, 3.7 |

We had guessed that the alert waited behind the loop's reads, so that the pump would free it. It loses about what the last result gains, most likely because both want the same cores. So the pause stays.
On a quiet host, [1 and 4 ms](short-pause.patch) took the last result of S from 36 to 30 ms, and the alert from 8 to 17.
A time slice of 0.2 ms for the store's thread showed nothing, on a machine that was by then too noisy to tell.

**Reads of 128 kB,** for a quiet host with 512 kB of L2. L gave 1.33, 1.38 and 1.07 GB/s a core, against 0.58 (a cold first run), 1.43 and 1.35.

## The scan inside the ring

On a Xeon, the study's rig gained 14% by scanning each stretch in the receiving thread. We ran the same rig on the Zen 5, with 0.7.0's kernels, eleven turns and a busy machine. It checks tags and answers.

| Receiving, checking and scanning 48 MB | CPU ms: the median and quartiles |
|---|---|
| **Into the store, and then the scan** | **18.3 (17.7 to 18.8)** |
| Into the store, with the scan inside the loop | 19.3 (18.5 to 20.5) |
| Into a ring, with the scan inside | 18.8 (18.3 to 19.5) |

Here it gains nothing, and a kernel could crash the store. So it was not built into the product. The pump publishes each large payload's progress instead, for an engine to follow.

## What is left

With ten jobs and pieces of 4.8 MB, a store's CPU time was 46% its main thread, 31% the pump and 22% the sender. The last two are the kernel's copies and GMAC.
The main thread's profile is flat. About a quarter of it is the loop and its system calls, a fifth the links' layers in Python, a quarter the handlers, and a tenth each the flushes and the ticks.
Each rank still costs it about 22 messages a step: four tiles and their `Arrived`, six heartbeats, three schedules, and five parts of states.
**So Python does not yet run once for a worker's step.** That needs fewer messages, and not a faster parser: one frame for all of a rank's tiles, and heartbeats that the store answers in C.
