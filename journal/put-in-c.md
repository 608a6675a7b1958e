# A put in C, and three stalls that had risen

## The problem

[The last figures](figures-of-the-engine.md) had three stalls above 0.7.0's: the target's (64 to 74 ms), that of 256 small ranks (0.27 to 0.35), and the worst step of S.
A put of 4 kB after a sweep over 48 MB took 182 µs, where `np.copyto` took 37. The rest was some thirty calls of Python functions, each with cold caches.

## The shortcut

While a rank [rests](quiet-rank.md), its background thread has prepared the frames of the next steps. It now also rehearses their copies (`bridge/shortcut.py`).
It runs the real `check` and `Cut.work` on *outlines*: arrays with the last put's types, shapes and strides, at addresses where there is no memory. Each part's address then says which block it lies in, and where.
`put` first calls one function in C, which compares the arrays with the outlines, gathers, and launches the step. So ghost cells, lists of blocks, summaries and sums all take it, and no rule of cutting is written twice.
C and Fortran reach the same function before any Python runs, by comparing their `tailrace_array`s with the last ones.

It holds the GIL and runs no bytecode, so it needs none of `put`'s care for signals and threads. Any doubt leaves the put to Python, with its errors unchanged.
That includes `buffer`, a shift, a checkpoint, particles, lists of indices, a device, an array that `wants` has spared, and a default put in a small run.

| Option | Why not |
|---|---|
| Fewer calls in Python | It would still need the lock, the collector's switch and the `try` blocks. Not built. |
| A plan that is parsed once, in place of `gather`'s lists | Of the 100 µs that are left, 15 pass before the C function, 55 in it up to the copy's end, and 34 after, mostly for the kernel's timer. It might save 20. Not built. |
| No GIL for C and Fortran | The background thread ends a rest under the GIL, which is what makes the shortcut simple. |

One rank had a core to itself and swept 48 MB between puts, on a Zen 5 whose other cores were busy. These are medians of about 20 puts in µs, one for each run. Their answers were not checked.

| | Before | With the shortcut | `np.copyto` |
|---|---|---|---|
| Python, 4 kB (before is `2a8158aa`) | 182 | 86, 100, 103 | 35 to 43 |
| Python, 1 MiB | Not run | 196, 173 | 182, 141 |
| C, 4 kB with ghost cells (before is 0.7.0) | 287, 285 | 85, 84 | |
| C, 1 MiB | 365, 381 | 196, 200 | |

Fortran goes through the same function, and was not timed.

## The target's stall

The guess was right: small ranks began to send 12 ms after their copies, while the one with ten times the bytes still copied. In 0.7.0 the GIL probably held their sending back, as 16 ranks share a process there.
An eighth of the target ran on four cores, with another pause on each of three steps in turn. These are medians of eight steps in ms, from one run in which every answer was right.

| Pause | Slowest put | Alert | Last result |
|---|---|---|---|
| From the rank's own copy | 40 | 43 | 258 |
| 50 ms | 20 | 11 | 320 |
| 200 ms | 22 | 8 | 481 |

So a rank now scales its pause by the largest blocks on its machine, which its primary tells it (`pause_after`). Even runs pause as before. The last result of an uneven one comes later.
The whole target (`--steps 9 --warm 7`) then ran with this change alone, in turn with its parent, on a host that was short of CPU. Every answer was right.

| ms | Parent | With the longer pause |
|---|---|---|
| Stall | Timed out, 81, 107 | 66, 64, 72 |
| Alert | 98, 40 | 67, 114, 55 |
| Last result | 2,362, 1,355 | 652, 1,312, 611 |

A pause for the whole process would have suited only the benchmark. The slowest measured stall would have followed each outlier among thousands of ranks.

## Together

These ran on a quiet EPYC of 32 cores, in turn with 0.7.0, at `b24de087`. They include [standing votes](standing-votes.md) and the other changes up to then. Every answer was right. Times are ms.

| | 0.7.0 | Now |
|---|---|---|
| S (`--steps 24 --warm 6 --period 0.3`): stall | 0.55, 0.55, 0.56 | 0.45, 0.34, 0.44 |
| A bare copy in the same runs | 0.56, 0.51, 0.61 | 0.58, 0.43, 0.48 |
| The worst step | 1.25, 1.88, 0.71 | 0.98, 0.56, 1.91 |
| 256 small ranks (`--steps 7 --period 0.5`): stall | 0.27, 0.34, 0.27 | 0.15, 0.38, 0.23 |
| The target (`--steps 7 --warm 4`): stall | 60, 52, 56 | 60, 46, 70 |
| Its worst step | 105, 103, 112 | 72, 88, 91 |

The rises in S's worst step and the small ranks' stall were not traced by themselves. They went with Python's share of the put and its wakings.

## The puts of 0.3 s

We logged every wait of over 10 ms for the sender's mutex, and every put that took the thread for starved, in one run of `test_quiet.py` on four overfull cores. There was none, and no put took 30 ms. So that lead is neither shown nor refuted.
The likelier cause is a put that hands the GIL to a background thread which then loses its core. The shortcut cannot be interrupted inside, but Python may still hand the GIL over as `put` begins or returns.
