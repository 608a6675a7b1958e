# Huge pages, and small pieces in bulk

## Problem

The targets were 1.8 GB/s for each worker core on shape L, where 0.4.0 had 1.2, and twice SST's top rate on shape S. By then the
ranks made the alert's summaries, so two passes over a piece were left, beside the kernel's copy. One worker's CPU time for a step,
in ms, on a busy Zen 4:

| | S, 16 pieces of 1 MiB | L, 16 pieces of 48 MB |
|---|---|---|
| The store's Python | 10 | 66 |
| The store's system calls, mostly receiving | 6 | 220 |
| PCA | 8, of which 6 are native | 216 |
| Growth rate | 5, of which 2.6 are native | 112 |
| Alert | 2 | 4 |

For one step of S the store read 85 times, wrote 36 times, flushed 23 times and made 14 tallies. No function had much of its time.

## Huge pages

Pieces lie in shared memory, which most systems never give huge pages by themselves, and `MADV_HUGEPAGE` does not change that.
`MADV_COLLAPSE`, of Linux 6.1, does. In `bfc6bae` the store asks for it when it prepares a job's buffers. A process gains only if its mapping starts
on a huge page, so the store and the executors map the arena by hand. Buffers that are made later, for a backlog, keep small pages,
since a piece is waiting for them.

CPU time in ms for one piece of 48 MB on the busy Zen 4, in two alternate rounds:

| | Small pages | Huge pages |
|---|---|---|
| NumPy's `max` | 2.7, 3.3 | 2.0, 2.0 |
| The growth rate's chain | 6.8, 8.4 | 5.5, 5.5 |
| The scatter matrix | 11.8, 12.1 | 11.0, 10.8 |
| Receiving it | 11.9, 10.4 | 10.7, 11.5 |

The whole job gains less. In three alternate runs on a quiet Zen 3, L gave 1.37, 1.58 and 1.54 GB/s a core with huge pages, and 0.32,
1.47 and 1.37 without. The 0.32 was that machine's first use of its memory. So the gain is about 8%, and the ranges overlap. S gained nothing.

We took them out again. A gain within the noise did not pay for 50 lines that map memory by hand, and whose behaviour on fragmented memory and
older kernels we had not seen. A [second try](core-budget.md#huge-pages-again) ended the same way. The [fifth](all-steps.md#huge-pages-the-fifth-time) stayed.

## Small pieces in bulk

We guessed that a store's Python is slow because each piece's copy empties the cache, and that handling several pieces in one turn
would halve it. Commit `6e63a60` has two ways. Three runs of S at 40 steps a second, on the quiet Zen 3:

| Option | The workers' CPU, ms a step | Alert, ms | Last result, ms |
|---|---|---|---|
| Before huge pages | 121, 117, 101 | 13.9, 12.7, 9.6 | 39, 38, 30 |
| **Each piece at once** | 119, 121, 117 | 14.0, 14.1, 14.0 | 39, 39, 39 |
| The store sleeps for 1.5 ms after a small piece or a standing | 108, 109, 114 | 18.3, 18.4, 19.9 | 45, 44, 47 |
| It reads at once, but acts on those 2 ms later | 107, 113, 112 | 13.3, 14.9, 14.1 | 31, 37, 33 |

Each saved about 7%, which is less than the first row's runs differ by. On the busy Zen 4 neither saved anything. Sleeping delays the alert
by a third. Acting late also delays every vote, which matters when steps are short. So both left the tree. Acting late is the one
to try again: it might replace `worker/batches.py`, and then it would cost no code.

## The two loops

- **Chain.** On huge pages it takes 4.1 to 5.5 ms for two pieces, and 3.4 to 3.9 ms for as many elements in the cache. Merely reading both
  takes 4. So a loop that is written for this one formula has little to gain. Stretches of 512 and 1,024 bytes took 5.8 and 10.3 ms, against
  4.1 for 256. With 512, prefetching 2 or 8 kB ahead made little difference.
- **Scatter matrix.** A piece needs 30 million vector multiplications, which at one a cycle is about 8 ms of the 11. Leaving out the upper
  half of the diagonal blocks would save a tenth of them at most, and was not built.

## Result

GB/s for each worker core on L, with a step every 1.5 s, in three alternate runs on another, slower Zen 3. All answers were right.

| | GB/s a core | Stall, ms |
|---|---|---|
| 0.4.0 | 0.28, 0.96, 0.90 | 44, 37, 39 |
| `4fbf32b`, with huge pages | 1.09, 1.10, 1.07 | 43, 39, 38 |
| The same, with `--on-workers` | 0.93, 1.05, 0.99 | 37, 40, 36 |

The 0.28 was again the machine's first run of L. Leaving it out, a core does 17% more than in 0.4.0, or 7% without the ranks' summaries. The target
asked for 50% more, and is missed: the best run on either machine gave 1.58. So is that for S, where twice SST's rate would leave a worker
17 ms of CPU time for a step, and it takes 30.

One ladder of S each gave a top rate of 55 steps a second, against 37.5 for 0.4.0. That is no evidence of a gain: 0.4.0 failed its first
rung, and has reached 60 on other machines. At 25 steps a second the workers took 131 ms a step against 124, and the stall was 0.78 ms against 0.64.
