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
to the batch components, on one of each of the fields described in `docs/analyses.md`, which has the figures for 16.

| Spare | Amplitudes 0.7^i | 1/i | 1/√i |
|---|---|---|---|
| 0 | 0.018, 4.3° | 0.18, 63° | 0.18, 56° |
| 8 | 4e-8, 0.0002° | 0.003, 0.85° | 0.023, 7.6° |
| 32 | 2e-8, 0.00002° | 0.0002, 0.08° | 0.0065, 2.3° |

With none, the last components are simply wrong. The default is 16: it keeps a 1/i spectrum within half a degree, and
every further direction costs one more copy of the field.

## An error that means something

The first `error` was the variance dropped so far. The true scatter matrix is the kept one plus a positive matrix D of
that trace, so it is a strict bound. It was also a thousand times too large on the two slow spectra, because what is
dropped on different steps points in different directions. It stays, as `dropped`.

A component u lacks uᵀDu of its variance. A sum z of the dropped directions with random signs has (z·u)² as an unbiased
estimate of that, for any u, and rides along as one more row of the basis. With two such rows, over 56 runs in which
truncation outweighed rounding (1/i, 1/√i and a change of modes halfway with 0 and 16 spare, and 0.7^i with none; 8
fields each), the estimate lay between 0.06 and 5.1 times the true error, with the basis turned in float32. The rows cost 8% more state.

## What a step costs

The workers' CPU for one step of `python -m benchmarks.features pod`. The machine was shared: the small field's figures
are medians of three alternating runs, and the large field's are single runs.

| Version | 8 MB field | 81 MB field |
|---|---|---|
| State pickled in band (916dfdb) | 0.88 s | 17.6 s |
| Arrays out of band, and received into their final place (f724e1d) | 0.78 s | 10.6 s |
| The basis turned in place (a572839) | 0.74 s | 8.7 s and 10.3 s |

I expected the kernels to dominate. They take about 115 ns a feature, a third of the small field's step; the largest
entry in a profile is the kernel zeroing fresh pages, and then its copies through sockets. The state crosses three a
step: out to the store, on to the standby, and back to the executor. The last of those could be saved.

| Tried | Gain | Why not |
|---|---|---|
| Turning the basis in float32 | 52 to 26 ns a feature | The error of a variance on the 0.7^i field rose from 3e-8 to 6e-7. |
| Assuming the basis' own block of the Gram matrix (the kernel alone) | 60 to 13 ns a feature | Rounding in the stored basis would go unmeasured, and show as weak directions that are not there. |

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
