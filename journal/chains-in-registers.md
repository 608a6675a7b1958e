# Chains that stay in registers

> The interpreter described here was replaced by [compiled kernels](compiled-kernels.md).

## The problem

After [chains learnt to reduce](chains-that-reduce.md), a moment still cost 17 times one loop written by hand, and a gradient or a stencil 8 times. The goal is 3.
Profiles put most of the time inside the interpreter. It copied every operand that it had to widen or broadcast, and stored the result of every step.
Comparisons, `where` and expressions of two float types did not fit a chain at all, so `(x > 3).sum()` cost twice as much as `x.sum()` in `benchmarks.target`.

## The options

| Option | Result |
|---|---|
| An accumulator machine: eight vectors stay in registers, and each instruction reads its argument in place, widening on the way | Taken. See the next table. |
| The same with a second interpreter for full accumulators of 12 or 16 vectors at fixed offsets (`79cad81a`) | The flux gained 7 to 10%, but with AVX2 a stencil lost 25% and rows of 16 lost 30%. It also doubles the code to compile. Removed. |
| Numba, with a loop written for the flux | 12.5 ms against the chain's 21.5, but 1.65 s to compile. Each executor would pay that for each kernel, also after a failover, and it takes 180 steps to earn back. Every worker would need LLVM. |
| numexpr, on one thread | 109 ms, against 130 for NumPy. |

The last two rows are one run of `python -m benchmarks.micro.fusing --rivals` on a busy machine.

## What each change gained by itself

The interpreter alone, in CPU ms for 81 MB with rows of 104. Both builds ran in turn in one process on a busy Zen 5, and these are medians of 11.

| Chain | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| A plain sum | 5.8 | 5.6 | 6.4 | 5.5 |
| A sum of squares | 7.0 | 6.6 | 6.1 | 6.8 |
| The largest derivative | 8.6 | 9.5 | 8.7 | 8.3 |
| The flux's second pass | 11.5 | 7.6 | 14.4 | 10.2 |
| A weighted sum along rows | 15.9 | 9.8 | 16.5 | 12.6 |
| An uneven gradient's inner planes | 38.3 | 12.7 | 39.4 | 19.0 |
| The inside of a Laplacian | 28.6 | 16.9 | 31.4 | 17.7 |
| A variance, which also lost a pass | 14.4 | 9.1 | 14.7 | 10.7 |

- **Comparisons, logic and `where`** work on the numbers 1 and 0. A float32 step in a float64 chain is rounded afterwards, which gives NumPy's bits. See `count` and `masked_mean` below.
- **A variance** squares about the mean of the first sixteenth of the values. That is within four standard deviations of the true mean for any data, so it costs
  at most four bits and needs no fallback. The first element would not do: among thousands of lines, one always starts with an outlier.
- **The trapezoid rule** is one sum with weights, if the widths are fixed and have one sign. The moment went from 73 to 48 ms (single runs, busy).
  Saved lags know a field by a digest of its expression, so the field keeps the old one in `saved_as`.
- **A gradient** no longer joins a piece to its halo. That join took 29 of 127 ms in a profile.
- **A stencil** cuts the rims of its fastest axis last, so that they need no join, and caches the overlaps. Its joins went from 17 to 5 ms in profiles.
- **A histogram** of up to 1,024 bins without weights has eight integer counters for each. Four million random values went from 17 to 12 ms, and sorted ones from 27 to 11.
  A weighted phase-space histogram of 128 by 128 bins, whose loop is as it was, takes 1.6 to 2.4 times a loop by hand that is not exact at the edges.

## All together

CPU ms a step for 81 MB in 12 blocks, from `python -m benchmarks.micro.fusing` with AVX2. `a7150e35` and the code of `652eaeb3` ran in turn, three times each, on a machine
of their own. Its host disturbed one old run and two new ones, so the ranges are wide. Each ratio is to `by_hand.c` in the same run, and the table has their medians.

| Case | Before | After | Ratio before | After |
|---|---|---|---|---|
| `mean` | 5.0 (4.9-5.8) | 6.2 (6.1-8.0) | 1.1 | 1.4 |
| `count` | 15 (15-16) | 7.6 (5.8-9.6) | 3.7 | 1.6 |
| `np_histogram` | 55 (53-105) | 49 (43-106) | 2.9 | 2.2 |
| `flux` | 22 (22-39) | 26 (18-29) | 3.1 | 2.4 |
| `gradient` | 57 (56-98) | 33 (30-66) | 8.2 | 3.9 |
| `skewness` | 33 (31-41) | 37 (26-44) | 6.0 | 4.6 |
| `moment` | 97 (97-160) | 48 (30-84) | 16.8 | 6.3 |
| `stencil` | 59 (55-79) | 48 (48-111) | 8.0 | 6.5 |
| `masked_mean` | 86 (86-89) | 23 (22-37) | | |
| `energy` | 8.7 (8.6-8.7) | 13 (9.9-17) | | |
| `mean_strided` | 9.0 (8.8-9.8) | 18 (18-35) | | |

That run showed three losses: `mean`, `energy` and `mean_strided`. They were mended afterwards, as the first table shows for the first two. The strided sum came back to 6.7 ms
against 6.8. The final code was not timed on a machine of its own.

Two of these floors are easier than those in the earlier entry. The gradient's takes every slope, where the earlier one took the mean first. The histogram's is plain C.
Against a loop of AVX-512 intrinsics for exactly 40 bins, the histogram's kernel stands at 2.4 to 2.8.

These are the final code's ratios on shapes that it was not tuned to, with AVX-512. They are medians of three runs on a machine so busy that times moved twofold.

| Shape | Mean | Count | Histogram | Flux | Gradient | Skewness | Moment | Stencil |
|---|---|---|---|---|---|---|---|---|
| 97 by 131 by 1,030 | 1.4 | 1.7 | 2.1 | 3.1 | 7.0 | 3.5 | 1.5 | 3.1 |
| 310 by 190 by 150, Fortran order | 1.8 | 1.9 | 3.2 | 4.6 | 3.7 | 4.9 | 3.2 | 2.9 |
| 900 by 700 by 20 | 2.0 | 1.2 | 1.8 | 2.8 | 3.9 | 3.3 | 5.1 | 8.2 |

## What failed

- It seemed that passing a plain array through the accumulator would hide behind the wait for memory. It made sums a quarter slower, so a chain with no steps now reduces its operand where it lies.
- Prefetching every strided element went with a doubling of `mean_strided`. Only elements a cache line apart are prefetched now, and no gain from that was shown.
- Stretches of 1 kB were up to 70% slower than those of 4 kB, and 8 kB gained nothing.
- Cutting a stencil's boxes down to 4,096 elements cost more in Python than it saved in joins.

## What stops the rest

- **The skewness and the moment** are two reductions each, which are separate tasks, so they read the field twice. One chain with several endings would halve that.
- **The interpreter's own bookkeeping** is most of a short chain. With all data in the cache of a busy Zen 5, a sum of cubes still took 6.8 ms for 20 million values, and a weighted sum along rows 10.2. By `perf annotate`, most samples fall on cursors, the places of the eight vectors, prefetches and the dispatch, and few on arithmetic. Only generated machine code would remove that, at the price in Numba's row above.
- **The gradient** stores its slopes and reads them again, which is three passes. Taking the mean first would be one, but it would no longer add up NumPy's float32 slopes.
- **The stencil** spends about half of its time inside the piece, where each of seven cursors moves at each row. The rest goes to the rims, where one element costs a cache line, and to Python.
- **Rows shorter than 32** are still copied row by row. With rows of 10, the chains of a stencil and of a weighted sum gained nothing, and cost 5 to 7 times as much as with long rows.
- **The growth rate** reads two steps in less than the time of two plain sums, so only sharing a pass among jobs would help it. The PCA's kernel was not changed.
