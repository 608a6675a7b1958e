# Particles in the language

## The problem

Every virtual array had a shape that was known at submit. Particles have none, so analysts padded them to a guessed capacity. That sent 2.3 to 4.1 times
the useful bytes, and one particle too many raised in the simulation. The compiler was being rewritten at the same time, so particles had to ask little of it.

## One primitive

`Combined` (`graph/ir/samples`) starts a `Statistic` on each rank's share, merges in the usual tree, and concludes. Sums, moments, histograms, percentiles, `top`, `track` and `rows` are
all such statistics. It replaced the fields' own histogram, and gave fields `histogram2d`, `histogramdd`, `bincount` and spread percentiles at no further cost.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Maths on columns | The fields' own elementwise expression, with a nominal length of 4. Types, float64 products, native chains and `map` came with it. | A second expression language would have repeated all of those rules. |
| The class of a column | A virtual array whose `step` raises with advice. Whatever needs a fixed shape asks for `step`, so it refuses by itself. A test calls every supported NumPy function on a column, and demands NumPy's answer or a refusal. | A class apart needs its own dispatch, its own `where=` and `nan` forms, and its own place in the identity of states. |
| The row filter | Each reduction has its own. The ranks apply it exactly, so `e[e["u"] > 3].count()` sends no column. | One filter for a pipeline would be the comparisons that all its reductions share, which is none for `u > 9` beside `u < -9`. |
| Lags | The answer is always carried as state. | Fields compute a lag of one step again from leased pieces. For particles that doubles the work, and holds bytes that no reservation covers. |
| Too few rows for `top` | Shorter columns, and `padded=True` for a fixed shape. | Padding by default puts ids of 0 among real ones. Recordings do pad, since they store a value as text once its shape has changed a few times. |
| `max` of no integers | 0 | NaN would need a float, which rounds 64-bit ids. |

Masks are applied before the rows are cut into batches. So a sum has the same bits whether the rank or the worker has applied a filter.

One wrong guess: a column began as a copy of the species' `Source` with another attribute set. The search for common subexpressions did not know that attribute,
and took all columns for one. The first comparison with NumPy showed it.

## Exact percentiles in a fixed graph

The graph cannot loop until it converges, so the number of passes must be fixed. These were worked out on paper, and only the last was built.

| Design | Passes | A rank sends |
|---|---|---|
| Radix selection on 16 bits | 4 | 512 KiB for each level in each pass |
| Summaries of sorted values with a proven error, then the bracket | 2 or 3 | Little, but it sorts every row, and weights need an indirect sort. |
| Sampled edges, an exact histogram on them, then the distinct values of the wanted bins | 3 | About 100 KB for all levels, and 1 / 4,096 of its rows for each |

In the last, the sample decides only how much the third pass collects, never the answer. A field of up to 32 MiB with one level still goes to one worker, which takes one exchange.

## The kernels

Nanoseconds of processor time for each of 8 million rows of float64, through the executor, on a busy AMD EPYC (`python -m benchmarks.particles.kernels`, the least of 5).
NumPy's column shows its two runs, and so the noise.

| Analysis | First version | Now | NumPy | What changed |
|---|---|---|---|---|
| Phase space, 256 x 256, weighted | 7.5 | 4.6 | 107 to 119 | The first kernel checked each guessed bin against its edges. Now a vector loop computes the bins, and looks at edges only for a batch with a value near one. |
| Spectrum of a computed column | 6.8 | 5.2 | 12 to 15 | The same. |
| 200 uneven bins | 9.8 | 8.9 | 5.7 to 7.8 | A batch's binary searches advance together. |
| Three percentiles | 43.7 | 26.6 | 17 to 23 | The same, with 4,096 bins. |
| `track` of 1,000 ids | 11.6 | 4.3 | 2.8 | A table of hashes in place of a binary search. NumPy's table works only for ids as dense as this benchmark's. |
| Weighted covariance | 5.1 | 6.7 | 12 to 17 | Nothing. |
| `top` 100 | 1.2 | 2.0 | 4.5 | Nothing. |
| Alert | 2.6 | 3.5 | 1.3 | Nothing. It is three public reductions, where a field's alert is one native pass. |

Only reading the phase space's three columns takes 1.1 ns a row. One fused loop in Numba, with constant bins and no care for edges, takes 3.6.
So the histogram costs 1.3 such loops, or 4 bare reads.

## Meshes

A sparse product picks the element for each entry, multiplies, and sums by `groupby`. So the workers need no SciPy, and the contract has only the columns with entries.
Each chunk's partial sum has an entry for every row of the matrix, so the elements are joined first where that sends less.

A five-point operator on 490,000 nodes first took 190 to 250 ms a step in the tests' harness, loading included. Of that, `np.add.at` in `groupby` took 146 ms.
NumPy takes its fast loop only for its own instance of a dtype, and an executor's dtypes are all unpickled copies. With NumPy's instance that call takes 5 ms, and the step 72.
Every `groupby` had been on the slow loop.

`matrix @ x` gives way to `x` only if NumPy converts `x` into an object array without axes. A virtual array's `__array__` raises, on purpose, and SciPy offers no other hook.
So it looks at its caller's name, for this one case. A test notices if SciPy renames that function.

## A code that we did not write

`python -m benchmarks.particles.wakefield` runs FBPIC 0.27.1 on 3 MPI ranks with `examples/analyses/beam.py`. It kills one of 3 workers at step 30, and restarts FBPIC from its checkpoint at step 40.
All 77 steps of the two runs, with 0 to 250,000 particles, matched NumPy on FBPIC's own files to 1e-9: the spectrum, its time average across the restart, the phase space, the emittance and the ten fastest particles.

## Values that tie

The benchmark's columns were random, but a cold plasma has one momentum, and many codes sort their particles. `top` then sorted every row, and a percentile collected the whole column.
Now `top` partitions by one column after another, and a percentile keeps only each batch's distinct values. These are the kernels alone, on 3 million rows of float64 and a busy machine, the least of 3.

| Case | Before | Now |
|---|---|---|
| `top` 10, random | 2.5 ns a row | 2.8 |
| `top` 10, ascending | 444 | 96 |
| `top` 10, all equal | 333 | 106 |
| `top` 100,000, random | 487 | 83 |
| The last pass of two percentiles, all equal | 48, and 219 MB | 30, and 5 MB |
