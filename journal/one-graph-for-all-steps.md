# One graph for all steps

A step of 4,096 pieces must cost no planning, a slice must shrink what the ranks send wherever it is written, and an
analyst must still be able to write any Dask code. Timings here are medians on one core of a shared 32-core Xeon with
2 MiB of L2 cache a core, with Python 3.11, NumPy 2.4 and Dask 2026.11.

## Expressions of our own, with Dask inside `map`

The first plan was to trace everything with `dask.array`. But Dask culls whole chunks, so `(a * b)[:, ::2]` would send
twice what it needs, and its tasks make a whole-piece temporary for each operation.

So a virtual array is a small expression: elementwise operations over *views* of *fields*. A slice, transposition or lag
rewrites only the views, and so passes through the maths. The compiler asks for one region at a time, and a field makes
tasks only for the regions asked for, so culling and the contract need no pass of their own. The Dask graph that
`map` or `scan` traces is one more kind of field.

Both routes are in the tree, since `map` is the Dask one. For `abs((x - x.lag(1)) / dt).max(...)`:

| | Expression | The same inside `map` |
|---|---|---|
| Trace and compile, 4,096 ranks | 0.19 s | 1.16 s |
| Task records for 16 ranks | 81 | 111 |
| One step of 16 pieces of 1 MiB | 5.1 ms | 13.8 ms |
| One step of one 48 MiB piece | 12.1 ms | 25.1 ms |

A step is timed in one `Runner`, from `Begin` to `Retain`, with the pieces already in memory; the Dask column divides by
a constant there. With pieces of 32 elements the step takes 0.6 ms, which is the runner's whole overhead for 16 pieces.
A job of the derivative's maximum, a PCA over 128 features and an alert compiles for 4,096 ranks in 0.74 s.

`map` calls its function when it is written, not at `submit`. The shape is then known at once, a loop variable cannot
change under the function, and a lagged copy of the graph has the same random draws.

Dask's optimiser is off during tracing, because its fusion hides the stand-ins for the step inside other tasks. That was
not enough: passing an array to `delayed` copies the array's whole graph under new keys, and the first run executed a
copied stand-in. The copies now become aliases of their originals, which also keeps the work from being done twice.

## Each home is pickled apart

All executors load the program at once. Unpickling all of the derivative's 20,756 records takes 45 ms, and those of 16
homes 0.5 ms. Functions and constants are pickled once each, and loaded only by a worker that uses them.

## Placement follows the data, not the size

"Beside the largest input" fails for state. A PCA basis is larger than the piece that it meets, but has no home until
one is chosen, and `basis @ rotation` has only the rotation's home to go by. So each value has a *pull*: the size of the
simulation's data behind it, thinned wherever homes merge. A first pass places the updates with no pull from the
state, each chunk of state takes its update's home, and a second pass places the rest.

Three corrections came from counting messages:

- A Dask tree ended at rank 0 and only then went to the keeper: 4 messages a step for an alert on 4 workers, and 5 for
  a PCA. The task that first brings every rank together now runs at the keeper, and both take 3.
- That rule also caught a stencil on 3 x 3 ranks, whose middle chunk touches every rank, and a whole all-to-all. It now
  takes only merges of like partial results, up to 4 MiB in all.
- Taking equal homes in turn spreads an all-to-all, but raised a Dask maximum over 256 workers from 255 messages to 927.
  Only tasks that join their inputs into something larger take turns.

No choice depends on the workers. A strided value that leaves its home is copied even if it stays on the worker, since
pickling would change its layout, and NumPy's sums round differently in different layouts.

## Warm-up is a value

A lag that reaches before the first step yields `ABSENT`, and so does each task that receives it. The same graph
therefore runs on every step. That alone would let a scan's counter advance while its sum still waits for a lag, so
each slot of state also knows how many earlier steps its scan needs.

## Time slices

An analysis has one set of steps. `x[1:] - x[:-1]` is refused rather than translated into a lag: after a skipped step,
the two would differ. Thinning a scan's output is refused too, because it would silently thin the input.

## Gathering less

Timing each feature on real workers, and compiling it for 4,096 ranks, showed two ways for a step to pile up.

| Case | Before | After |
|---|---|---|
| `rechunk` to `"auto"` and an FFT, on 81 MB in 12 blocks. Dask aims at 128 MiB, so one worker did it all. It now aims at the largest piece. | Delay 395 ms | 186 to 244 ms |
| `fft2` over 16 x 32 of 4,096 ranks. One exchange takes a task for each pair of the 512 chunks. Large transforms now go axis by axis. | Not compiled after 45 s | 16 s |

Axis by axis, `rfftn` of all three axes holds at most 144 MB a rank for pieces of 48 MB, and compiles in 27 s.

## Joins and stencils left Dask

`pad`, `roll`, `take`, `concatenate` and `gradient` first went through Dask (as of 9cfe2e6). A comparison with NumPy found
that Dask's `pad` returns another shape when the width exceeds the axis, and ignores `reflect_type`. Two fields replaced all
five: expressions end to end, and a gradient on a region and the planes beside it. Slices pass through both.

That alone doubled the time to compile a stencil, which makes over a hundred reads a rank: their union subtracted each from
each. Touching reads are now merged first. CPU seconds to write and compile for 4,096 ranks, medians of three alternate runs:

| | Through Dask | Now |
|---|---|---|
| `gradient.py` | 1.37 | 0.40 |
| A list of 64 evenly spaced indices | 2.39 | 0.51 |
| A Laplacian of six `roll` calls | 23.7 | 11.4 |
| Six shifted slices, which never used Dask | 35.9 | 8.0 |

Pausing Python's cycle collector while compiling, and looking each range's cell up once, then cut the `roll` form from
10.5 to 7.0 s and the slices from 8.2 to 4.9 s (wall time, medians of three alternate runs against 87f33a3).

## A stencil keeps its piece whole

That was tuning. The cause was that an expression's grid had the edges of all its views, so a shift by one on three axes cut each
piece into 27 cells, each with its own tasks. A Laplacian of a Laplacian made 125, and a program of 337 MB for 4,096 ranks. Whatever
came next inherited the slivers: an alert on a Laplacian took 13 s to compile.

The grid now leaves out an edge that lies within a quarter of a cell of the commonest grid's. A task then gets each view in several
chunks, the rank's own and its neighbours' borders, and there were three ways to run it:

| Way | Outcome |
|---|---|
| Join each view whole | Not built: six more copies of the piece in memory. |
| Walk the 27 cells at run time | Not built: it keeps the cost of 27 kernel calls, on strided arrays that the native chain cannot take. |
| Join the views one slab at a time | Built. The copies stay in the cache, and are contiguous. |

Slabs of 2^15, 2^16 and 2^17 elements took 6.5, 5.8 and 10 ms for the Laplacian's maximum on eight pieces of 1 MiB, and 12, 28 and 25 ms
for its mean square. On pieces of 16 MB the smallest was up to 15% slower than the largest. It stays, as the most even.

A `roll` of anything but elementwise maths computes its argument once for each cell, where each of six rolls used to compute it anew.
Lists, joins and gradients compute whole cells only after an earlier shift, or each round of a smoothing loop would ask for regions of its own.

Three alternate runs of `benchmarks.features.analyses` at 0c71b9f and 6d4fe03, on a loaded EPYC (Zen 5):

| | Before | After |
|---|---|---|
| `stencil`, seconds to compile for 4,096 ranks | 8.3, 8.4, 8.2 | 0.64, 0.68, 0.64 |
| `stencil_twice` | 107, 107, 107 | 1.8, 1.9, 1.9 |
| `dask_stencil`, from pausing the collector while its graph is read | 8.4, 9.0, 8.6 | 4.5, 4.7, 4.7 |
| `stencil`, CPU ms for a step of 8 MB | 56, 52, 57 | 25, 34, 29 |
| The same, 81 MB | 147, 123, 116 | 86, 113, 90 |
| `stencil_twice`, 8 MB | 259, 256, 286 | 39, 56, 49 |
| The same, 81 MB | 635, 611, 638 | 181, 198, 190 |

Two things got worse. One `diff` along the slowest axis had no slivers to speak of, and went from 7.7 to 10 ms on 131 MB, in one process.
And each shift now fetches its own border, so a stencil of radius r moves r(r + 1) planes on an axis where it moved 2r.

## An analyst's function runs later

NumPy would call it at once, on arrays that nothing else is reading. Here `[x.map_blocks(lambda a: a**k) for k in (1, 2)]`
squared twice, and a function that wrote to its argument changed what other tasks read. So code from outside NumPy, Dask and
Tailrace is copied when it is written, and gets copies of writable arguments. Read-only views would cost nothing, but
would break state that is updated in place. The copies raise the CPU time of `dask_stencil` in `benchmarks.features.analyses` from
102 to 127 ms on 81 MB.

## Trying a function that claims to be elementwise

The first trial changed the neighbours of one element in a row of five. A comparison with NumPy showed that it passed `roll`, `cumsum` and
a mean along any axis but the last, and `sort` along that one too, whose answers then depended on the blocks. The trial now tests the
claim itself: it cuts a small random block in two on each axis, and compares the halves' results with the whole's.

## The largest of a product

`(n * n).max(...)` overflowed near 1e19. Computing in float64, as sums do, would make `y == y.max(...)` false everywhere
for a float32 product `y`. So a piece is computed in float32, and again in float64 only if the processor flags an overflow.
