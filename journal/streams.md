# Whole steps for outside programs

## Problem

A result is gathered on one worker, pickled, and limited to 64 MiB. So a step of 48 MiB took 350 to 1,200 ms to reach an analyst, and one of 128 MiB was refused.
The aim was the time of ADIOS2's SST, 68 to 83 ms, with the promises of a job. **The promises hold, and [side by side](#beside-sst) a stream is quicker than SST.**

## Where does a step wait for its reader?

Only the bold option in each table was built.

| Option | Why not, or what it costs |
|---|---|
| The reader takes the ranks' tiles from their primaries | It saves the copy below. But only plain slices could be streamed, the reader would have to undo tiles and narrowing, and its confirmation would be a new kind of commit. |
| A pipeline for each reader | Every worker would run an executor for each reader, and one suspended pipeline would get other steps than the rest. |
| **One pipeline that captures every step** | Any expression works. Second copies, failovers and the memory plan are those of captures, and the wait for a reader is the wait for a recorder. Each step is copied to the standby before it commits. |

The compiler slices the arrays for each reader, and lays the slices end to end in each shard. So a reader fetches only its own bytes, even from a rank that stores in Fortran order.
A stream of large steps gets a quota of two, where a capture gets up to 16. Later steps wait as tiles.

## What may a slow reader hold?

| Option | Why not, or what it costs |
|---|---|
| Loans, as any slow job gets | It came first. A job that fitted beside a new stream was refused once the reader stood still: "a hung analysis holds the memory". |
| Cancel a stream that is in a new job's way | A reader that pauses to write a checkpoint would lose its stream to somebody else's submit. |
| Take a loan back | Those steps were accepted, and a reader is promised each. |
| **No loans, and a larger reservation** | A stream reserves four steps, or as many as fit in 16 MiB, up to 64. So it absorbs less jitter: at 100 steps of 2 MiB a second, on a busy machine, it skipped 4 of 300. |

## How do the readers meet, and leave?

| Option | Why not, or what it costs |
|---|---|
| A job id made from the stream's name | A later stream of that name would meet the earlier one's items on the workers. |
| A table of readers, renewed by polling | It needs an expiry of its own, and a way to pass a refusal on to the other readers. |
| **Each reader's `Submit` stays open until all are there** | A dead reader goes with its link, a new scheduler hears from all again, and all get the one answer. |

Once the job runs, a closed link proves nothing, since clients dial again. So readers hold the job as a peek's client does, but for 30 s and not 5: a peek can be submitted again, and a stream would lose steps.

A `Submit` gives up after the client's timeout, and then blamed the scheduler. A reader now submits again if the scheduler has said meanwhile that others are missing.

## How is the readers' maths compared?

At first it was not, so a reader that asked for `3 * x` silently got reader 0's `2 * x`.

| Option | Why not, or what it costs |
|---|---|
| The definitions that recipes have | Those come from observing the calls, which are over by the time that `stream` is called. |
| A hash of the program's bytes | It told all 15 pairs of expressions apart. But 3 of the 15 also differed from themselves in another process: those with a set or a class. |
| **The recipes' digests, of the program's opened pages** | Each reader of a shared stream loads its own program once. |

## The first version's figures

Two ranks, two workers and one reader on a 32-core virtual machine, with steps of 48 MiB. Each cell is the range of three runs' medians, in ms.
Nothing else ran on it, but its host was busy. SST is one writer with the WAN transport, and took 70 to 84 ms between these runs.

| Version | Delay from `put` | Until the commit | The reader's CPU, as a mean |
|---|---|---|---|
| Captures' way of reading, in slices of 512 KiB | 222 to 686 | 64 to 348 | 131 to 190 |
| Buffers used again, and slices decrypted in their final place | 299 to 554 | 96 to 165 | 129 to 137 |
| That with slices of 2 MiB | 172 to 289 | 53 to 115 | 91 to 110 |
| With slices of 4 MiB | 219 to 264 | 66 to 87 | 108 to 116 |
| The same, shared by two readers | 155 to 188 | 55 to 69 | 53 to 59 |
| With slices of 4 MiB, encrypted 1 MiB at a time and not 256 KiB | 168 to 208 | 54 to 68 | 82 to 88 |

Slices of 2 MiB and batches of 1 MiB were kept. A store does nothing else while it encrypts a slice, and the larger slices were no faster.

A wrong guess: that fresh pages and copies were most of the reader's time. Profiles showed the kernel clearing pages, but once buffers were used again that was only the first two steps, and the gain is within the noise above.
The number of round trips and of segments, each of which the reader confirms with a write, mattered more.

## Where the time went

A trace of every message showed three stages in a row: the tile's way to its primary, the second copy, and the read, which was the longest.
One guess was wrong. A shard that is a plain tile already shares the tile's memory, and the executor takes 2 ms.

**The cipher.** For 48 MiB, on one core of a loaded machine:

| Way | Encrypting | Decrypting |
|---|---|---|
| A plain copy, for comparison | 8 ms | 8 ms |
| The `ssl` module with OpenSSL 3.0, in records of 16 KiB | 39 to 47 ms | 36 to 37 ms |
| AES-256-GCM from `cryptography`, which brings its own, newer OpenSSL | 12 to 15 ms | 9 to 15 ms |

So large data is now sealed beside the TLS records, under keys that travel in them (`net/stream/tls.py`). A key serves once, so there is no nonce to keep track of.
A link without encryption was ruled out, since the manual promises it. Threads around `ssl` were not built: they would keep the cost, and take the GIL 3,000 times a step.
A profile then showed each store faulting fresh pages in, so four buffers for batches are used again. That has no figure of its own.

**The order.** A reader's requests now wait at the primaries, so the read overlaps the second copy. A failover may compute an uncommitted step again, with other values.
So the bytes count only if the commit is reported in the epoch in which they were read, and each attempt has arrays of its own.
A test with random values and their running sum holds a commit back, lets the reader have the step, and then kills the standby.

**The store's loop.** It received each second copy itself, and answered all readers' requests at once. A thread now receives the copy, and one slice leaves after each batch of events.

## Figures

`python -m benchmarks.features.streams`, with two ranks, two workers and one reader, on a 32-core virtual machine. Nothing else ran on it, but its host was busy.
Each cell is the range of three runs' medians in ms, of 8 or 12 steps each. The versions took turns, and SST was not timed beside them.

| Version | Step | Delay from `put` | Until the commit | The reader's CPU, as a mean |
|---|---|---|---|---|
| The first | 48 MiB | 129 to 188 | 45 to 55 | 62 to 88 |
| With the changes to the cipher and the store's loop | 48 MiB | 114 to 175 | 42 to 65 | 47 to 58 |
| **And reading before the commit** | 48 MiB | 98 to 144 | 57 to 94 | 50 to 58 |
| The same | 128 MiB | 214 to 269 | 94 to 124 | 119 to 135 |

The ranges overlap: in the first of the three rounds, when the host was busiest for the new version, the old one was faster.
With `--alerts 15`, another job checks a small array every 20 ms, 180 times in a run. A stream still adds to its slowest steps.

| Beside | The alert's median | 90th percentile | 99th percentile | The stream's delay |
|---|---|---|---|---|
| No stream | 8 to 13 | 10 to 18 | 11 to 26 | |
| The first version | 14 to 19 | 21 to 31 | 28 to 43 | 187 to 257 |
| The present one | 10 to 13 | 16 to 22 | 26 to 35 | 95 to 128 |

One rough trial was dropped. It answered with a whole shard, and encrypted each MiB only while at most three were unconfirmed.
In two runs on a loaded machine, the reader was done by the commit, but that came later: the delay was 104 and 106 ms, against 93 and 103. The alert's 99th percentile rose from 35 to 53 ms.

## Beside SST

We had called the goal missed, by setting the figures above against those of SST on another machine. Then the two ran in turn on one idle 32-core AMD EPYC virtual machine without AVX-512, on the same 24 cores, at `acb887db`.
These are the medians in ms of three runs of 30 steps, with no step missed.

| Step | Period | Stream | SST |
|---|---|---|---|
| 48 MiB | 0.3 s | 80, 79, 81 | 123, 112, 95 |
| 128 MiB | 0.4 s | 201, 157, 156 | 308, 296, 294 |

SST is that of ADIOS2 2.12.1, with the WAN transport, one writer and one reader, as in the figure that set the goal. The stream has two ranks and two workers, and eight untimed steps first.
Its runs took about four times as much CPU time in all, start-up included, since it also keeps a second copy and encrypts.

## What would make it quicker

The reader's one thread is now the limit. In a profile, a step cost it about 17 ms in the kernel, 18 in Python and 10 in the cipher.
A loop for each worker, in threads, could bring the delay down to that of the commit. It was not tried.
