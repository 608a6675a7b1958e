# Tiled NumPy or native kernels

The main job reads every byte three times, for the growth rate, the PCA and the alert, and an alert cannot be published
before its worker has scanned all of its pieces. So these three loops set both a worker's capacity and the alert's delay.

## Options

All three are in `benchmarks/micro/kernels.py` (commits f40bbe0 and 9f25784). Medians in ms, for one float32 piece on one core
of a shared 2.3 GHz Xeon with AVX-512 and one BLAS thread.

| Kernel | Piece | Whole NumPy | Tiled NumPy | Tiled NumPy over native |
|---|---|---|---|---|
| Growth rate | 48 MB | 15.9 | 11.6 | 1.3x |
| Alert | 48 MB | 15.0 | 6.6 | 1.9x |
| Scatter matrix | 48 MB | 57.8 (float64) | 20.0 | 2.1x |
| Growth rate | 1 MiB | 0.20 | 0.22 | 1.4x |
| Alert | 1 MiB | 0.13 | 0.093 | 1.9x |
| Scatter matrix | 1 MiB | 1.04 (float64) | 0.48 | 2.3x |

Native wins each, and is no less accurate: its scatter matrix is off by 2e-8 of the largest entry at 48 MB, the tiled
one by 4e-8. It is the one path for float32 and float64. NumPy serves the other
types, and arithmetic on tiles that are not contiguous. The price is a C compiler at installation.

- **Alert.** NumPy needs a pass each for the peak, for minus infinity and for the count. The native pass compares floats
  through integer keys, which puts NaN beyond infinity for free, and costs little more than reading the piece.
- **Scatter matrix.** NumPy shifts a tile, scales it and sums it, and OpenBLAS then packs it again. The native loop does
  all that in one packing step, and fetches the next tile while it multiplies. Against a BLAS variant that skipped the
  scaling, the lead on 48 MB was 2.8x at 3 features, 1.8x at 128, 1.4x at 512 and 1.1x at 1,024. It was not timed
  beyond that.
- **Derivative.** Multiplying by `1 / dt` would be cheaper than dividing, but would not round as NumPy does. In one
  native pass the division overlaps the wait for memory instead. Its loop has since become one case of the
  [native chains](tiled-kernels.md#float-arithmetic-runs-in-one-native-pass).

The baseline variant was cross-compiled for aarch64 and run under QEMU on one input, where it agreed with x86-64 to six
digits. Its speed there is not measured.

## Wrong guesses

- **That the vector code was as written.** The first scatter loop took 11.8 ms. Its `int` indices, under Python's
  `-fwrapv`, cost two extra instructions for each multiply, and the float64 totals went through the stack. Wide indices
  and a plain loop for the totals took about a tenth off. Tiles of 64 to 192 rows differed by no more than the noise.
- **That any nearby origin will do.** The origin is the mean of 32 probed rows. When that took in a lone spike, the
  correction afterwards cancelled digits, and a test found an error of 1e-5. The kernel now compares the sums of squares
  before and after the correction, and hands the piece to float64 products, and then to NumPy, if more than half went. The same hand-over
  covers an outlier that overflows the probed scale.
- **That float32 products were precise enough for float32 data.** Their noise is up to 7e-8 of the largest variance, in
  every direction. The eighth variance of a Maxwellian with varying density, flow and temperature is about 1e-7 of the
  first, and from 100 samples it came out 90% wrong, with an `error` of 0. Float64 products everywhere would double the
  main job's cost. A flag in the carried state would make each piece wait for the step before. Instead, a few steps of a
  pivoted Cholesky factorisation test each piece's own matrix, at no measurable cost, and a piece with weak directions is
  multiplied again. On an EPYC (Zen 5) that took 36 ms for 48 MB in NumPy, so the native loop is now compiled for
  float64 too: 8 ms. Float64 data gained with it, from 34 ms to 9 ms.
- **That gathering Fortran-ordered samples is cheap.** It cost a fifth more on the Xeon, but 11.6 ms against 4.5 ms on
  the EPYC. Transposing in registers gave 8.7 ms, and fetching each feature's next lines 5.5 ms. With AVX2 the transpose
  was slower than the gather, which stays there.
- **That `malloc` would return each tile's temporaries to the system.** In a fresh process with mapped pieces the growth
  rate made under one page fault a piece, and raising glibc's thresholds changed nothing.
