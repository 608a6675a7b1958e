# Where do axis names and coordinates live, and how do they leave the ranks?

## Leaving the ranks

Every rank declares its block to the scheduler. For 16 × 16 × 16 ranks with 229 points on each side, sending every rank's share of three
axes would take 25 MB (calculated), and sending whole axes 16 times that.

The blocks that start at 0 on all other axes cover an axis exactly once, and a block knows by itself whether it is one of them. So only those
send coordinates. Every block sends three numbers for each axis, which the scheduler compares with the joined axis. Measured, the median
block takes 208 bytes, the largest 6,400, and all together 0.95 MB. The scheduler joins them in 0.16 s.

A hash would be stricter than three numbers, but it would refuse ranks that compute the same coordinate with different rounding.

## Following operations

Labels could hang on the fields of an expression, as origins do, or on the virtual array. On fields they would pass through slices for free,
but every kind of field would have to know of them. They are on the virtual array, where a new operation has no labels until it
gives some. So an oversight loses a label, and never leaves a wrong one.

NumPy pairs axes by position, and xarray by name and coordinate. Aligning by coordinate would turn `x[:, 1:] - x[:, :-1]` into zeros as soon as
a simulation added labels, so coordinates never align. Names line up only an array with fewer axes, where position is plainly not meant. Where
the two rules give different answers for equal numbers of axes, the call is refused.

## Blocks that several ranks declare

Accepting any equal blocks would hide a common mistake: every rank giving its own shape as the global one. Only rank 0's data would then be
analysed. So equal blocks are accepted for scalars, whole arrays of one axis and static arrays, and are an overlap otherwise.
