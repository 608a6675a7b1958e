# Elementwise chains run in tiles

NumPy makes a new array for each operation. For a 48 MiB piece that means page faults and a trip to memory for each
one. The compiler instead turns a chain, and the reduction that ends it, into one kernel that runs tile by tile.

Milliseconds for one step, measured as in [one-graph-for-all-steps.md](one-graph-for-all-steps.md), each row in a fresh
process. Each cell has 16 float32 pieces of 1 MiB, then one of 48 MiB.

| Elements in a tile | `abs((x - x.lag(1)) / dt).max` | `abs(derivative(x)).max` | `x.var` | `(x * x).mean` |
|---|---|---|---|---|
| Whole piece, new arrays | 13.8, 29.9 | 11.7, 17.8 | 7.2, 28.6 | 21.7, 39.3 |
| Whole piece, in place | 4.6, 15.2 | 12.1, 18.6 | 7.3, 29.9 | 22.4, 41.2 |
| 262,144, in place | 4.6, 12.4 | 12.3, 12.8 | 7.2, 20.4 | 22.6, 22.9 |
| 65,536, new arrays | 5.3, 12.0 | 4.5, 9.4 | 7.3, 18.9 | 6.0, 17.0 |
| **65,536, in place** | 5.1, 12.1 | 4.4, 9.3 | 7.1, 19.6 | 6.3, 18.8 |
| 16,384, in place | 6.9, 18.3 | 6.0, 14.6 | 10.1, 27.5 | 7.1, 20.7 |

"In place" lets a ufunc overwrite a temporary that nothing else uses. It was expected to speed up tiles, and does not.
It stays because a long chain then holds one buffer rather than one for each operation.

The slow cells for small pieces look like the allocator's doing: glibc hands freed temporaries of 1 MiB back to the
kernel and faults them in again. With its mmap and trim thresholds raised, the Dask form of the first column falls from
13.8 to 5.8 ms. Tiles of 65,536 elements avoid the effect with no tuning, so that is the size.

## Float arithmetic runs in one native pass

This was the first native loop. [chains-that-reduce.md](chains-that-reduce.md) describes the one that replaced it.

In tiles, `abs(derivative(x)).max` still took four times as long as reading one piece. A native loop made the derivative,
and then NumPy's `abs` and `max` went over it in the L2 cache while nothing was fetched from memory. A loop for that one
expression would have helped no other. Instead a small interpreter runs any tree of `+`, `-`, `*`, `/`, squares, signs and
`abs` on 256 bytes at a time, and can keep the extremes in place of the result. Each operation rounds as NumPy's does.
NumPy takes over for operands that are not contiguous, and after an overflow.

Microseconds for one float32 piece, all of the executor's tasks included, on one core of a shared EPYC (Zen 5). Medians of
three alternate runs against 87f33a3. Each cell has a piece of 1 MiB, then one of 48 MB.

| | Tiles of NumPy | Native chain |
|---|---|---|
| `x.max` | 69, 2,280 | 46, 1,340 |
| `abs(x).max` | 89, 3,360 | 48, 1,410 |
| `abs(derivative(x)).max` | 167, 6,380 | 98, 2,470 |
| `abs(x - x.lag(1)).max` | 136, 4,940 | 97, 2,470 |
| `alert(derivative(x))` | 172, 8,730 | 128, 6,640 |

Interpreting was expected to want long stretches, but they leave memory idle between their bursts of prefetches. For the
growth rate of 1 MiB the loop alone took 93 µs with stretches of 1,024 bytes, 65 with 512 and 55 with 256. Sums stay in NumPy.

## Float32 near 1e19

For 4 million float32 values of 3e19 with fluctuations of 0.1%, NumPy's variance and its mean of `n * n` are both
infinite, and its mean over the two outer axes is off by 2e-4, a fifth of the fluctuations. Tailrace's three equal the
float64 answers to eight digits or better.

Accumulating in float64 cures the variance and the mean, but not `n * n`, which overflows before any sum. Promoting all
arithmetic would double the traffic of the derivative, and change what `x > 0.1` means for a float32 `x`. So only an
unbroken stretch of arithmetic that has a product in it, and ends in a sum, runs in float64. In tiles that costs no
memory. It has one trap: `y - y.min()` is 0 in float32 but can be just negative in float64. So where the root of a difference
is NaN, the float32 value counts.

## Where tiles lose

CPU milliseconds of all workers for one step of 81 MB, from `python -m benchmarks.features.analyses`: medians of three alternate
runs, against 9cfe2e6.

| Case | Change | Before | After |
|---|---|---|---|
| `projection`, a product with a matrix of 32 columns | An outer product under a sum goes to BLAS, in float64. | 748 | 83 |
| `skewness` | Under a sum, powers from 3 to 8 multiply. NumPy's `pow` is slow on negative numbers. | 905 | 60 |
| `spread`, a `std` over the slowest axis | Tiles keep the reduced axis whole. That slowed `max` and `sum`, which do not. | 92 | 60 |

A product with a vector stays in tiles, at 7 times the time of NumPy's float32 BLAS, because it adds up in float64.
