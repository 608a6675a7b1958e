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
Working out a contract compares every read with every block, hence the limit of 64 blocks. That limit is a cautious
guess, not a measurement.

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
