# Sums on ranks and compiled kernels

The tester of values, a model, wrote none of this code. It found no wrong value.

## What held

| Tried | Against |
|---|---|
| 810 random analyses on real clusters: arithmetic, stencils, gradients, reductions, histograms, `groupby` and transforms. They had 11 types, NaN, infinities, overflow, subnormal numbers, blocks of one row, and four layouts. | 0.7.0: the same statuses, types and refusals, and the same values to rounding |
| 360 of those with code for AVX2 | The same values as with AVX-512, exactly |
| Nine runs of four rank processes with traps set, empty blocks, `buffer` and `wants`, odd and negative strides, and a redistribution. A second job came and went. Workers, executors or the scheduler were killed in six. One had Numba in its ranks, and one JAX. Seven summed on the ranks, two of them with static weights that changed. | NumPy, and the same bits before, beside and after the second job |
| Fortran ranks with `-Ofast` and five traps, and Python ranks with traps set before the bridge opened | NumPy |
| 280 analyses of slices, alone and beside other jobs, with real cuts and programs in one process | The same bits |
| `time_average(where=)`, `time_statistics`' mean and variance, `spectrum` and `lag(exact=True)`, for float32 and complex64, through a killed worker and scheduler | NumPy and SciPy |
| 198 PCAs in `evaluate`, with 1 to 257 features: constant, of rank one, with equal variances, tiny, huge and with NaN | NumPy |
| The old cases 223 and 4612 | They pass |

## What changed

- [6600](../bugs/6600-order-of-a-slice-follows-other-jobs.md): every part travels in its block's order.
- [6680](../bugs/6680-sums-take-longer-than-the-copy.md): fewer sums stay on the ranks.

## Not tried

C ranks, Arm, a full node, a paused worker, restarts with `--keep`, `lag(exact=True)` across a skip, and the `error` of `time_statistics`.
