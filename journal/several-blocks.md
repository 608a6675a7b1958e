# Several blocks of one array on a rank

Block-cyclic and multi-patch codes give a rank parts of an array that do not form one box. They had to open a bridge for
each part, and pretend to have more ranks.

A contract already lists boxes of the global array for each rank, and a piece already holds any number of them. So the
stores and the executors need no change. We built the first of these options, and only reasoned about the others.

| Option | Consequence |
|---|---|
| The rank divides each read among its blocks. | The compiler may go on joining a rank's neighbouring reads. The scheduler checks that the rank's blocks cover a read. |
| The compiler keeps each read inside one block. | Every task has to carry its block, and the rank still has to find it. |
| Each block is a rank of its own. | Links, votes and buffers multiply, and the ranks must agree on a numbering. |
| `put` joins the blocks first. | It copies twice, and works only for blocks that form a box. |

The scheduler's estimate of a piece used the hull of a rank's reads. For blocks that lie apart, that hull spans other
ranks' data, so the estimate now takes one hull for each block.

`wants` gives one answer for the whole list, because a list of answers would be true in `if bridge.wants("phi")`.

## Thousands of blocks

The first limit was 64, because working out a contract compared every read with every block. A small case of WarpX already reached it.
We guessed that the rank was the only place to mend. Profiles showed the same pattern in the scheduler's checks and its plan of memory, in the compiler's
unions, and in the executor's search for a summary. They now go through `boxes.Index` or a dict.

| Change, on a busy machine, one run each | Before, under a sampling profiler | After, without one |
|---|---|---|
| An index in `boxes.disjoint`: submitting a mean over 2,916 scattered blocks a rank | 10.0 s | 2.5 s |
| Summaries by dict: an alert's step on the same | 1.1 s | 0.5 s |

We then allowed 16,384 without trying that many. At that size a store spent seconds on each install, adding up the bytes block by block, and epoch followed epoch.
Beyond 64 blocks that bound is now a plain sum, which overestimates only reads that overlap. A put still took over 0.2 s, and a redistribution three minutes, partly under the profiler, so the limit is 8,192.
A put costs 4 µs for each block alone, and 15 µs while the background thread is still sending the step before.

## Nodal axes

The bridge drops a block's last face along a nodal axis, unless the array ends there. So the cluster sees an ordinary tiling, and a rank needs to know nothing of its neighbours.
Letting the scheduler resolve overlaps would have allowed any overlap, but would have hidden the mistakes that it now refuses.

## C and Fortran

At first they refused a second block, because their `buffer` and `stage` calls know an array by its name alone. We reasoned
about three ways to tell blocks apart, and built the last.

| Option | Consequence |
|---|---|
| A block's number in `tailrace_array`. | The struct grows, and `{"phi", data, NULL}` in an existing program then fails under `-Wextra -Werror`. Fortran's `put` needs eight more arguments. |
| A name for each block, such as `phi#2`. | The host formats strings in its time loop, and `#` is no longer free in names. |
| The order of declaration, as in Python's lists. | No struct changes. Only `buffer` needs a number, so C gets one more function. Two blocks of one shape that are swapped go unnoticed, as in Python. |

Fortran's `put` takes eight arrays, and staging the rest costs a second copy inside the solver's step. Block-structured codes
usually keep `phi(nx, ny, blocks)`, so an array with one more axis is taken as a stack. That axis is the last one in C too:
the layout does not say which language it came from, and a C layout can give any axis any stride.
