# Where a worker's core goes, and what limits the top rate

## Problem

Shape L was at 1.28 GB/s for each worker core against a goal of 1.8, which allows 27 ms for a piece of 48 MB. Shape S reached 50 steps
a second against a goal of 100. [Earlier attempts](huge-pages.md) had concluded that both were simply out of CPU time. That is true of L, and
was only half true of S.

## The budget of L

CPU time in ms for one piece on a quiet Zen 3, with a step every 3 s. The limits come from the loops alone, and from counting instructions.

| Part | Before | After | Its limit |
|---|---|---|---|
| The scatter matrix | 13.5 to 14.8 | 11.7 to 12.0 | About 8: 25 million cycles of multiplications. |
| The derivative's maximum | 6.1 to 7.0 | 7.2 to 7.3 | 4 to read two pieces, and about 6 with eight cores reading. |
| The store's system time | 9.6 to 10.8 | 10.6 to 11.7 | About 6 is the copy itself. |
| The store's Python | 4.1 to 5.2 | 4.1 to 5.2 | Over half is ticks and heartbeats, which a shorter step would spread thinner. |

The "After" column also has other changes, such as the limits on TCP's windows. Only the first row differs by more than the noise.
The loops' limits and the copy add up to 20 ms, so the goal leaves 7 for TCP, Python and every imperfection. We did not get there.

Page faults play no part once a run is under way: there are under ten a step in each process, and buffers are used again.

## The scatter matrix

A profile put 83% of its time in the multiplications, at one 512-bit instruction a cycle. So blocking and prefetching had little to give on
AVX-512, and only fewer multiplications would help. A block on the diagonal computed each pair twice. Multiplying a panel lane by lane with
its own rotations needs 9 products where it took 16, and four rotations yield all nine distances. It runs while the panel is packed, when the
multipliers were idle. Each sum has the same terms in the same order as before, and the errors are unchanged.

The least ms for 48 MB on a busy Zen 4:

| Features | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| 3 | 21.0 | 14.6 | 16.0 | 14.6 |
| 8 | 11.8 | 2.9 | 6.0 | 2.9 |
| 16 | 5.7 | 3.3 | 5.7 | 4.5 |
| 64 | 11.0 | 8.7 | 11.3 | 10.0 |
| 64, in Fortran order | 12.8 | 11.5 | 19.2 | 18.4 |
| 32, every other one of 64 | 5.7 | 5.8 | 5.6 | 5.1 |
| 256 | 34.7 | 32.1 | 37.1 | 34.3 |

Up to eight features now take AVX2's loop on any processor. On the Zen 3, for 64 features with eight cores busy:

| Variant, all with the rotations | ms |
|---|---|
| The first calls fetch the next tile, one line for each row | 11.3 |
| **All calls fetch it, at an even pace** | 10.3 |
| The same, unrolled twice, with tiles of 128, 96 or 64 rows | 11.9, 11.8, 12.1 |
| No prefetching | 16.4 |

An even pace [once lost on a Zen 5](small-pieces.md#what-did-not-help), and we had none to try this one on. Winograd's trick would trade
half of the multiplications for additions, but adds features of different sizes to each other, so we did not build it.

## The derivative

The maximum of `abs(y / dt)` follows from the extremes of `y`, so the division could leave the loop. A bare subtraction took 4.1 ms against
5.0 on an idle Zen 3, but no less than the whole chain with eight cores busy. So it was not built. Other distances, hints and stretches of the
prefetch changed nothing that we could measure.

## Huge pages, again

They came back for a reason that we had missed: a fresh huge page is far cheaper than 512 small ones. On the Zen 4, faulting in 48 MB took
10 ms against 47 to 60. Reading gained too, there: the derivative took 4.3 to 5.6 ms against 6.6 to 7.3, and the scatter matrix a tenth less.
On the Zen 3 the loops gained 0 to 12%, and the whole job nothing that shows. Where a virtual machine's host has yet to back the
memory, its first use is slow with either size.

So we took them out for the second time. Commit `43e56be` has them. On a very busy Zen 4 they prepared 2 GB in 1.0 to 2.1 s of CPU time against 1.8 to 2.0,
and made a tick that gives memory back last 6 ms at most against 44. Neither kind held the event loop up while preparing, and both gave every page back. Users see none
of that, and we could try neither fragmented memory, where a waiting piece would sit through compaction, nor an older kernel.

## Receiving

A thread gave the socket back every 8 MiB, only so that the loop could count the bytes. It now counts them itself. For eight pieces on the busy
Zen 4 the store slept 180 times against 320, and its Python took 23 and 25 ms against 29 and 34. Waking for 4 MiB in place of 1 gained too little
to risk on slower links.

## The top rate is also a matter of round trips

At the rungs that failed, a worker used only about 1.6 of its two cores, and the analysis that was behind was nearly always the PCA. It alone carries
state. A step's last tasks could start only after the state of the step before had gone from the executor to the store, to the standby, back
to the store, and to the executor. Each of those hops waits for a turn of a busy event loop, which is long when 16 pieces have come at once. So the chain
grows with the load. On the Zen 4 the trip to the standby took 1.2 ms at 25 steps a second and 7 ms under overload, where the whole chain took
14 ms and the CPU time would have allowed a step every 12.

| Option | Outcome |
|---|---|
| **Write the record right behind a small state, on the same link** | Chosen, in `d258f94`. The trip leaves the chain. A standby that has the record has the state, so a commit means what it did. |
| **The executor looks for input after 4 MiB of pieces, not 16** | Chosen. Under a backlog it was busy with later steps when the state came. |
| The executor goes on from its own state, without asking | Not built. It would remove the last two hops, but a step that then fails elsewhere would void work that nothing can take back within an epoch. |

State on a rank's partition, and state or results of 256 kB and more, still wait for the standby's word.

Asking what else could overtake what found an older fault. A result of 256 kB or more takes another link than the record of a skipped or failed step. If the
coordinator died while the small record had arrived and the large one had not, the next epoch resumed after both, and the result was gone. The seeds
missed it because all of their results are small. Now a record for the other link waits until those before it are committed. Having the standby report only
its records up to the first gap would not have been enough, since a reader who starts after the gap may have seen a later one. One link for all records
would put an alert behind other analyses' large results.

A backlog also fed itself through fresh pages, once it had outgrown the [reserve](small-pieces.md#fresh-pages). For one step of 16 MiB on the Zen 4:

| Who faults them in | CPU ms | Outcome |
|---|---|---|
| **The event loop, as it receives** | 15 to 18 | Kept. |
| A thread for each piece, on huge pages | 17 to 77 | The threads fight over the pages that they share. |
| The event loop, on huge pages | 3 to 8 | The kernel may compact memory meanwhile, and a silent store is taken for dead. |
| One thread, a step ahead, on huge pages | Not timed apart | Built in `d38fa2d`, and removed: by itself it did not move the top rate on the Zen 3. |

What remains on S is flat. Of about 28 ms a step on the Zen 3, the store's Python has 8 to 9 and its system calls 4.6. The executors have the rest, and
about half of that is in the native loops. No Python function has more than a few percent. Twice SST's rate would need 20 ms with both cores perfectly used, and so a native path
for small pieces through both the store and the executors.

## Result

Three alternate runs on a quiet Zen 3, with every answer right. The second column also has the other changes between the two commits. The 0.78 was
the machine's first use of its memory, and the host kept the first column's first two runs waiting somewhat longer. The second column still had
the huge pages and the thread for spare buffers. [Without them](headline-figures.md) the figures for each core and the top rate were the same.

| | `e9c3403` | `d258f94` |
|---|---|---|
| L: GB/s for each worker core | 0.78, 1.27, 1.41 | 1.42, 1.35, 1.45 |
| L: last result, ms | 390, 400, 332 | 326, 288, 292 |
| S: top rate, steps a second | 55, 50, 50 | 60, 60, 60 |
| S: steps skipped of 480, at 80 a second | 153, 168, 138 | 81, 91, 67 |

Both goals are still missed. The gain for each core on L lies within the noise of the whole job, though that of the scatter matrix does not.
