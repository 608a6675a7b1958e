# How the PCA is carried

A result must equal a batch PCA of all used steps, in memory that does not grow, for both 64 features with millions of
samples a step and millions of features with one.

## Two methods

A scatter matrix is exact and merges in any order, but grows with the square of the features, and its eigenvectors with
the cube: 0.31 ms at 64 features, 5.4 ms at 256, 200 ms at 1,024 and 1.4 s at 2,048, with `numpy.linalg.eigh` on one
core of a shared Xeon. Asking SciPy for the leading eight alone took 0.28 ms at 64 and 0.62 s at 2,048. That is no gain
at the main job's size, so the truncated method's full decomposition serves both. The exact method ends at 2,048.

Beyond it, the basis is an incremental SVD. A QR factorisation across workers would take several rounds. The Gram matrix
of the basis stacked on the new samples takes one sum and one broadcast, and squaring is harmless in float64 for
directions that float32 can store. The whole Gram matrix is recomputed on each step, although the basis' own block is
known in theory, so that rounding in the stored basis is measured rather than assumed away.

## How many spare directions

scikit-learn's `IncrementalPCA` keeps none. The table has the worst relative error of 8 variances, and the worst angle
to the batch components, on the fields described in `docs/analyses.md`, which has the row for 16.

| Spare | Amplitudes 0.7^i | 1/i | 1/√i |
|---|---|---|---|
| 0 | 0.018, 4.3° | 0.18, 63° | 0.18, 56° |
| 8 | 4e-8, 0.0002° | 0.003, 0.85° | 0.023, 7.6° |
| 32 | 2e-8, 0.00002° | 0.0002, 0.08° | 0.0065, 2.3° |

With none, the last components are simply wrong. The default is 16: it keeps a 1/i spectrum within half a degree, and
every further direction costs one more copy of the field. At 24 directions the kernels took about 35 ms for a 1 MiB
piece under a profiler, and pickling and loading the state about 25 ms more.

The reported `error` is the variance dropped so far. The true scatter matrix is the kept one plus a positive matrix of
that trace, so it is a strict bound. It is also loose, by about a thousand times on the two slow spectra, because what
is dropped on different steps points in different directions.

## Ranks that divide a feature axis

Cross terms need whole samples, so such pieces must meet. The table has the ranks whose workers receive merged chunks,
and the most that one of them holds, as the compiler estimates them.

| Option | 1 × 1 × 16 ranks, pieces of 16 MiB | 16 × 32 × 8 ranks, pieces of 48 MB |
|---|---|---|
| `rechunk` to automatic chunks; a task runs beside its first largest input (49cb89f) | 1 rank, 268 MB | 512 ranks, 563 MB |
| A layer of our own that rotates each task's inputs (b324856) | 16 ranks, 17 MB | 4,096 ranks, 149 MB |
| Automatic chunks; the compiler takes near ties in turn | 7 ranks, 67 MB | 2,411 ranks, 244 MB |
| One axis cut into shares, then `rechunk`; near ties in turn | 16 ranks, 17 MB | 4,096 ranks, 149 MB |

The last stays. It spreads as well as the rotation with less code, and also copes with blocks of slightly unequal
width. Rotating and taking turns together used only every other rank.

## A step with NaN

Raising would mark the step `failed`, and hide the PCA for as long as the simulation stays broken. The step is instead
left out and counted in `steps_left_out`; `alert` is the analysis that calls for attention. The test is made on the
small merged matrix, so it costs no pass over the data.
