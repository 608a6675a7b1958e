# Kernels that LLVM compiles

[translator.md](translator.md) supersedes where LLVM runs, and [native-countdown.md](native-countdown.md) most of what is left.

## The problem

Chains ran in an [interpreter](chains-in-registers.md), which took only real floats, had one output, and could not stop halfway. Its sums also depended on the processor's
vector width. Three things needed more: a scan that runs all jobs' kernels on each stretch of a piece, sums that a rank and a worker make to the same bits, and diagnostics on
complex, Fortran-ordered fields. On those, profiles showed most of the time outside the interpreter: in NumPy's temporaries, in `ufunc.at`, and in Python around a stencil's rims.

All figures are CPU ms on one core of a 2.7 GHz Zen 5, while 20 to 100 other threads were runnable on its 32. Memory was contended, so runs differ by a third. No quiet host was used.

## The design

A program is data. Python writes LLVM's text for vectors of 16 lanes, and a small C driver calls the compiled loops on the largest box that fits the stretch.
Code depends on the program and on the kind of each innermost stride, and not on lengths. The interpreter is deleted.

| Question | Options | Choice |
|---|---|---|
| How do sums get the same bits in any layout? | One order of addition for C and Fortran arrays; sums that are exact in any order; the order of the axes as an argument | The argument. One order makes one layout walk against memory, so it could not be scanned as it arrives. Binned sums take about seven operations a term, and three accumulators for each element of a result. Both were rejected on paper, and not built. So a Fortran and a C simulation may still differ in a sum's last bit. |
| How do ghost cells keep the bits? | Never merge axes; give each element the lane of its number in the line | The latter. A row starts with a masked vector, and contiguous arrays still merge into long rows. |
| How does a long sum keep its digits? | A second level of lanes; Kahan's method between blocks of 4,096 | Kahan's, since it costs nothing for each element. |
| What do idle lanes hold? | 0; NaN | NaN. With 0, `(x - 1e30) ** 2` overflows in lanes that hold no element, and the flag would depend on the strides. |
| Small arrays? | Always compile; NumPy | NumPy stores up to 1,024 values, which have the same bits. Reductions are always compiled, since theirs would differ. |

Complex products, quotients and `abs` follow NumPy's vector loops, fused multiplications included, and are equal to them to the bit.

## What each change gained

This is `benchmarks.micro.diagnostics`: one step of 16 ranks in one runner. Each column is one run, right after that change.

| | 0.7.0, in the same runs | Compiled chains | Boxes and binning | Transforms | Gradients inside sums, boxes by turns |
|---|---|---|---|---|---|
| `thermal`, a product of three fields | 3.7 to 5.8 | 3.0 | | | |
| `pressure`, a complex 5-D moment | 14 to 18 | 4.3 | | | |
| `moments`, three of them | 66 to 74 | 13 | | | |
| `flux`, with a roll | 12 to 19 | 12 | 7.1 | | 7.0 to 8.4 |
| `kinetic`, two gradients | 20 to 24 | 16 | 10 | | 5.5 to 6.7 |
| `surfaces`, by label | 46 to 52 | 50 | 8.9 | | |
| `pdf`, a histogram of a product | 21 to 25 | 21 | 6.1 | | |
| `toroidal`, a spectrum | 11 to 13 | 11 | | 6.9 | |
| `histogram`, of a plain field | 3.7 to 5.1 | 5.4 | 4.4 | | |

At the end, 0.7.0 and the new code ran three times in turns. Every answer was right.

| | 0.7.0 | Now |
|---|---|---|
| The nine diagnostics of `benchmarks.wide`, in one runner | 128, 128, 180 | 36, 50, 44 |
| Eighteen others, in one runner | 246, 262, 337 | 91, 136, 113 |
| `benchmarks.wide`, 16 ranks and one worker: its executors | 207, 294, 274 | 99, 124, 131 |
| That whole worker | 289, 464, 411 | 152, 191, 200 |
| With 64 small ranks: the executors | 145, 142, 131 | 71, 73, 74 |
| That whole worker | 266, 259, 245 | 159, 159, 159 |

The last four rows include the engine, the pump and the sums on ranks. So the wide mix costs about half, and small ranks cost 0.6 where the goal is a third.
Of the 27 diagnostics, the two with `log` and `hypot` gained nothing, and the others 1.4 to 8 times.

Three moments of 48 MB in one loop took 1.9 ms in float64 with velocity fastest and 2.7 with it slowest, beside 2.9 for `np.copyto`. Widened from float32 they took 2.7 and 4.1.

- **Boxes.** A stencil's or gradient's boxes are one native call, and share one compiled loop, because a box keeps the axes of the whole.
- **Transforms.** One line goes in each lane. An `rfft` of 48 × 48 × 64 doubles takes 160 to 200 µs in either order, where NumPy takes 265 in C order and 590 in Fortran order.
  It agrees with NumPy to rounding, and no longer to the bit.
- **The scatter matrix** now shifts its samples by the mean so far, so it can follow a piece as it arrives. It is no quicker: 5.1 to 5.7 ms, where its multiplications alone take 4.8.
  With the derivative, a piece of 48 MB took 9.8, 8.6 and 9.7 ms apart, and 9.2, 8.2 and 9.1 by turns of 128 kB. With the scatter fetching the earlier step, it took 8.6, 7.3 and 8.3.
  The scatter alone took 6.1 to 6.8 in those runs. Keeping NaNs apart from a running maximum took the derivative from 1.5 to 0.9 ms in the cache.
- **The PCA's decomposition** finds only the leading pairs. For 8 of 64 it takes 0.12 ms against LAPACK's 0.29, and 0.35 against 0.77 with cold caches. For 8 of 256 it takes 2.8 against 8.2.

## What it costs

A kernel takes 13 to 35 ms to compile, and a long stencil up to 70, once in each process. A new engine with the wide mix therefore spends about 0.4 s more on its first step.
A worker that takes over ranks already has its code. Importing LLVM takes 55 ms, which a worker's fork server does once. A process that compiles has 7 MB more of its own, 66 MB
of the shared library, and 25 kB for each kernel. Tuning for a generic processor, and more of LLVM's passes, made compiling slower. With no optimisation it takes a third as long, but that code was not timed.

The same bits came from AVX-512, AVX2 and SSE2 code, from llvmlite 0.45 and 0.50, from a process that also ran Numba and JAX, and from an emulated Neoverse N1.
The tests of programs and kernels passed on that emulator. No real Arm or AVX2 processor was timed.

## What failed, and wrong guesses

- **Gradients inside sums first lost**, 13 ms against 10. The rims of the fastest axis were read after the piece had left the cache, and each row of 46 took four vectors. Taking the boxes by turns, with rows that start in the first lane, mended both.
- **`abs(z) ** 2` without its root** was first decided on the finished chain. A job that stored the size for two analyses then got other bits than each alone, which a test caught. It is now decided on the sum's own terms, and a size is never stored.
- **A shift at the exact running mean** made the scatter of small integers worse, 1.2e-6 against 1e-6 allowed, since their products were no longer exact. The shift now moves on a coarse grid. A first shift from a plain mean failed on a lone spike, and is a median of three means.
- **A second prefetch in each of the scatter's loops** cost a fifth of its speed. The loop with the fewest products for each load now does none.
- **LLVM's gathers** were half again as slow as the interpreter's loop. Whole vectors are now loaded one element at a time.
- **Binding for each length** made histograms of particles twice as slow. Flat columns now share one binding.
- Other distances of prefetching, fewer rows for each store, and fewer prefetches in the scatter's AVX2 loops gained nothing.

## What is left

`exp`, `log`, `hypot` and powers still run in NumPy's tiles. A histogram takes three cycles a sample. A C-ordered weight on a Fortran field is read across memory, up to a third slower than before.
A variance or a histogram of a stencil still joins its rims in Python. Alerts on products of float32 still use `kernels/ranges.py`.
