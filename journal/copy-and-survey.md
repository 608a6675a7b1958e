# One loop for copy and survey

## Problem

Beside an alert, `put` copied each stretch of 2 KiB and then surveyed it in the cache. Only the copy fetched ahead, so memory stood idle during the survey.
A probe on a Xeon took 4.9 ms in one loop against 7.1. An [earlier try](stall.md#a-tenth-of-a-millisecond-found) had lost on a Zen 4.

## Options

Times are CPU ms for 48 MB of float32 on a Zen 5 that other work kept busy, so each row has its own plain copy beside it. Each is the median of 21 passes, in turns.

| Option, on one core | Plain copy | Two loops | The option |
|---|---|---|---|
| One loop over arrays of lanes, which GCC kept in memory | 2.9 | 2.6 | 3.4 |
| AVX-512 intrinsics, fetching 1, 2 and 4 KiB ahead | 2.5 | 3.2 | 2.8, 2.6 and 2.5 |
| The same, fetching 8 KiB ahead into the second cache | 2.5 | 3.2 | 2.4, and worse with four cores |
| Portable vectors, with a comparison and a blend for each extreme | 2.1 | 2.3 | 2.4 |
| **Portable vectors, with a loop over lanes that becomes one minimum** | 2.5 | 3.3 | 2.5 |

So one loop wins only if its extremes stay in registers, and each depends on the last through one instruction. That is probably why the earlier try lost.

Three other changes were tried with it.

- **The plain copy in the same wide loop** was no quicker, and took twice as long for rows of 64 floats among ghost cells. It stays as it was.
- **Rows of 512 to 1,024 bytes** paid for three horizontal reductions each, and took 4.9 ms. They are now collected first, and take 3.0.
- **A plain copy of every second element** had no prefetch at all, and was slower than the same copy with a survey. It went from 4.9 to 3.2 ms.

## Result

The last version, in three runs. Each cell has the plain copy, the two loops and the one loop.

| Block | One core | One core again | Four cores at once |
|---|---|---|---|
| Contiguous | 2.3, 2.4, 2.3 | 2.4, 2.5, 2.3 | 5.9, 6.3, 6.0 |
| The same in float64 | 2.2, 2.3, 2.2 | 2.5, 2.7, 2.3 | 8.1, 8.1, 7.9 |
| Rows of 16 among ghost cells | 2.4, 3.0, 2.3 | 3.3, 4.7, 3.0 | 8.4, 8.5, 8.2 |
| Rows of 64 | 2.4, 2.7, 2.4 | 3.0, 4.6, 2.9 | 7.7, 8.1, 7.7 |
| Rows of 150 | 2.2, 2.9, 2.4 | 2.2, 3.2, 2.6 | 7.0, 7.1, 7.2 |
| Rows of 256 in Fortran order | 2.3, 2.4, 2.2 | 2.5, 3.5, 2.6 | 7.4, 7.5, 7.5 |
| 1 MiB, in µs | 48, 63, 47 | 50, 66, 51 | 118, 140, 118 |

A survey now costs next to nothing. It gains most while the core is shared, and little while memory is the limit. With AVX2 an earlier version went from 4.2 to 2.8 ms, beside a copy of 2.5.
Without AVX2 the two loops stay, since one was slower with SSE2. No Xeon or Arm has run this version. It is the Xeon probe's loop, without reading four pages at once, which gained 4% there.
