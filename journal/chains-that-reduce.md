# Chains that widen, broadcast and reduce

> The interpreter described here was replaced by [compiled kernels](compiled-kernels.md).

## The problem

The first native chain took only contiguous operands of one type and shape, and could end only in an extreme of all elements.
A sum is float64, and so is the arithmetic before it. So nearly every profile of a float32 field went through NumPy, tile by tile, with a cast
and a temporary for each operation. That cost 4 to 30 times as much as one loop written by hand. The goal was 3 times.

## The options

CPU ms for the flux of two float32 fields of 81 MB, in two passes, on an idle machine with AVX2. Medians of three runs of
`python -m benchmarks.micro.fusing --rivals`, which has the code of each.

| Option | ms | Why it was or was not taken |
|---|---|---|
| NumPy, on whole arrays | 66 | It makes float64 temporaries. |
| numexpr, on one thread | 91 | It was slower than NumPy here. |
| Numba, with a loop written for this case | 11 | It is the fastest. But it compiled for 1.1 s, which each executor would pay for each kernel, also after a failover, and every worker would need LLVM. |
| The native interpreter | 21 | Taken. It has no warm-up, and rounds each operation as NumPy does. |

## The design

- Each operand has a cursor of its own, which fills a stretch of 1 kB from any strides, and converts and broadcasts on the way. The result has a cursor
  too, which stands still along reduced axes. So one loop stores, sums or finds extremes along any axes, and the chain's fallback to NumPy is gone.
- Stretches are cut by the shape and the order of the axes, never by the strides. A sum therefore has the same bits whether or not another job made the piece
  larger, and needs no contiguous copy for that. Its last digits differ from those of 0.6.0, and between instruction sets.
- A chain may use a value twice, as `x**3` does. It also takes `minimum`, `maximum` and `sqrt`. A variance is the chain run twice.
- A stencil was joined slab by slab, which copied the piece once for each shift. Now only its rims are joined.
- A gradient's inner planes are one chain, with NumPy's bits. The peak memory for the largest gradient of 8 MB fell from 42 to 27 MB.

## What each change gained

CPU ms a step, for 81 MB and for 35 kB in 12 uneven blocks. Medians of three runs of `python -m benchmarks.micro.fusing`, in turn with `a02d0847`,
on the same machine. Every answer is checked against NumPy.

| Case | Change that it uses | Large, before | After | Tiny, before | After |
|---|---|---|---|---|---|
| `mean` | The chain | 14.0 | 5.1 | 0.36 | 0.41 |
| `mean_across` | The chain | 17.8 | 6.3 | 0.37 | 0.42 |
| `mean_strided` | The chain | 21.1 | 8.7 | 1.06 | 0.95 |
| `flux` | The chain | 46.0 | 21.8 | 0.66 | 0.64 |
| `skewness` | The chain | 60.3 | 29.8 | 1.14 | 0.97 |
| `spread` | The chain | 41.7 | 22.5 | 0.74 | 0.83 |
| `moment` | The chain and rims | 134 | 93 | 2.26 | 2.43 |
| `stencil` | Rims | 70 | 53 | 2.83 | 3.92 |
| `gradient` | Inner planes | 102 | 52 | 1.75 | 1.96 |
| `largest_change` | It was native already | 9.5 | 9.4 | 0.42 | 0.45 |
| `mean_exp` | It still runs in tiles | 48 | 47 | 0.49 | 0.55 |
| `np_histogram` | None | 52 | 53 | 0.50 | 0.50 |
| `histogram`, in Dask | None | 133 | 135 | 0.89 | 0.89 |

After that table was made, `da.histogram` of floats with even edges was given the native loop. With AVX-512, a block of 7 MB then took 6.3 ms against 10.7
(medians of 15 turns on a busy machine). Uneven edges stay with NumPy, whose sort took 11 ms where the native search took 21.

Tiny blocks pay for more Python: 4 µs each for a mean, and 90 µs for a stencil.

The goal is met only in part. On two workers with AVX-512, the executors' whole CPU time over that of a loop written by hand went from 8.0 to 2.6 for the flux,
from 13.9 to 3.4 for the skewness, and from 25 to 9.4 for the gradient. The mean stood at 3.5. The moment (16 to 21) and the stencil (8.9 to 9.4) showed no gain there.
Those are single runs on a machine with four times more work than cores, before the prefetches were spread, so they are rough.

## What failed

- Stretches of 256 bytes, as before, spent too long on the cursors: the flux's second pass took 24 ms, against 14 with 1 kB. But with 1 kB a derivative's maximum
  took 13.5 ms against the old loop's 10.7, since 16 prefetches for each operand came in one burst. Spreading them over the steps mended that.
  A shorter distance did not, and without prefetches it was half as slow again.
- The first variance took its deviations in the chain's own type, which lost half of the digits for float32. The comparison with NumPy caught it.
- Prefetching in the histogram, and four sets of integer counters, showed no gain in one run on the busy machine.

## What came next

[Chains that stay in registers](chains-in-registers.md) replaced this interpreter, and lists what is still slow.
