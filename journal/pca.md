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
directions that float32 data can hold. The whole Gram matrix is recomputed on each step, although the basis' own block is
known in theory, so that rounding in the stored basis is measured rather than assumed away.

## How many spare directions

scikit-learn's `IncrementalPCA` keeps none. The table has the worst relative error of 8 variances, and the worst angle
to the batch components, on one of each of the fields described in `benchmarks/README.md`, before there were trials (below).

| Spare | Amplitudes 0.7^i | 1/i | 1/√i |
|---|---|---|---|
| 0 | 0.018, 4.3° | 0.18, 63° | 0.18, 56° |
| 8 | 4e-8, 0.0002° | 0.003, 0.85° | 0.023, 7.6° |
| 32 | 2e-8, 0.00002° | 0.0002, 0.08° | 0.0065, 2.3° |

With none, the last components are simply wrong. The default is 16: it keeps a 1/i spectrum within half a degree, and
every further direction costs state and time.

## Modes that start late

The kept scatters grow with the run, and a step's do not. So a new direction is dropped on the step that brings it, time
after time, and gets in only through its chance overlaps with the basis. On 1/i fields of 3,000 steps, a wave in the last
quarter came out 27° off, with a variance 7% short. An instability that starts late is what a physicist looks for.

The remedy comes from the Frequent Directions sketch, which takes the dropped scatter off every row. Here only the weakest
few rows, the trials, lose a share of it, so the components stay unbiased, and what they lose goes to `dropped` and the
probes. The table has the worst variance and angle after 3,000 steps, as medians of 5 fields in a float64 model.

| Directions | Trials among them, and the share | 1/i | One late wave | Two late waves | Other modes from halfway |
|---|---|---|---|---|---|
| 24 | None | 0.0002, 0.11° | 0.069, 34° | 0.12, 80° | 0.10, 90° |
| 26 | None | 0.00015, 0.09° | 0.056, 42° | 0.10, 47° | 0.096, 52° |
| 26 | 2, 0.25 | 0.0002, 0.11° | 0.0008, 0.37° | 0.05, 19° | 0.06, 4° |
| 26 | 4, 0.25 | 0.0003, 0.15° | 0.0006, 0.26° | 0.002, 2.4° | 0.047, 3.1° |
| 28 | 4, 0.25 | 0.0002, 0.11° | 0.0005, 0.24° | 0.0014, 1.1° | 0.037, 2.2° |

More spare directions hardly help, and a trial is no use to a steady field. So the four trials come on top of `spare`, for a
tenth more state. Smaller shares suited single waves and larger ones several, and the share is 0.2. With the real code the
first case is now 0.2° and 0.05% off. Trials do not cure everything: after 40 steps of strong noise in a weak field of
four modes, a variance was still 13% short, against 49% without them.

## An error that means something

The first `error` was the variance dropped so far. The true scatter matrix is the kept one plus a positive matrix D of
that trace, so it is a strict bound. It was also a thousand times too large on the two slow spectra, because what is
dropped on different steps points in different directions. It stays, as `dropped`.

A component u lacks uᵀDu of its variance. A sum z of the dropped directions with random signs has (z·u)² as an unbiased
estimate of that, for any u, and rides along as one more row of the basis. With two such rows, over 56 runs in which
truncation outweighed rounding (1/i, 1/√i and a change of modes halfway with 0 and 16 spare, and 0.7^i with none; 8
fields each), the estimate lay between 0.06 and 5.1 times the true error, with the basis turned in float32.
With the trials, 80 runs on the five slow spectra of `benchmarks.pca.pod_accuracy` lay between 0.09 and 6.4.

## How many bits

State bounds the field's size, and every step copies it. The table has the worst angle and variance for a float32 field,
with 24 directions and no trials. Fixed point has a float64 unit for each row in each tile of 128 features.

| Components, other rows | State over field | 0.3^i | 0.7^i | 1/i | 0.7^i, 100,000 steps |
|---|---|---|---|---|---|
| float32, float32 (dc2046a) | 28 | 0.002°, 2e-6 | 0.00002°, 3e-8 | 0.29°, 0.0008 | 0.0003°, 8e-7 |
| 32 bits, 32 bits (3c5f3c5) | 28.4 | 0.00003°, 2e-8 | 3e-7°, 2e-10 | 0.29°, 0.0008 | 0.000005°, 1e-8 |
| 32 bits, 16 bits (9cfe2e6) | 19.4 | 0.00005°, 1e-8 | 0.0005°, 1e-7 | 0.29°, 0.0008 | 0.02°, 4e-7 |
| 16 bits, 16 bits | 15.4 | 3°, 0.003 | 0.02°, 3e-5 | 0.30°, 0.0008 | 0.3°, 0.0008 |

The last column is one field of 640 features, and the others are medians of 8. The third row stays. The rounding of a spare
row is relative to its own length, which is less than any component's, so it is harmless on any spectrum. It does show
where truncation does not, but 0.02° is a tenth of the sampling error of 100,000 steps. With 16 bits throughout, the first
component's rounding swamps the last on a steep spectrum. A float64 field keeps float64 components, and 32 bits for the rest.

Late in a run a step changes a 16-bit row by less than its unit. On a fixed scale that change is rounded away every time, so
the scale is drawn anew on each step. After 100,000 steps that took the angle from 0.09° to 0.02° on the 0.7^i field, and
from 0.18° to 0.03° on 1/i. With trials, on 0.7^i, the gain was only from 0.04° to 0.03°.

## What a step costs

The workers' CPU for one step of `python -m benchmarks.features.analyses pod`. The machine was shared: the small field's figures
are medians of three alternating runs, and the large field's are single runs.

| Version | 8 MB field | 81 MB field |
|---|---|---|
| State pickled in band (916dfdb) | 0.88 s | 17.6 s |
| Arrays out of band, and received into their final place (f724e1d) | 0.78 s | 10.6 s |
| The basis turned in place (a572839) | 0.74 s | 8.7 s and 10.3 s |

I expected the kernels to dominate. They took about 115 ns a feature, a third of the small field's step; the largest
entry in a profile was the kernel zeroing fresh pages, and then its copies through sockets. Two ways to speed up the NumPy
kernels were tried and dropped.

| Tried | Gain | Why not |
|---|---|---|
| Turning the basis in float32 | 52 to 26 ns a feature | The error of a variance on the 0.7^i field rose from 3e-8 to 6e-7. |
| Assuming the basis' own block of the Gram matrix (the kernel alone) | 60 to 13 ns a feature | Rounding in the stored basis would go unmeasured, and show as weak directions that are not there. |

The kernels are now native, and decode each tile to float64 in the L1 cache. These figures are from a shared EPYC (Zen 5):
the kernels on 1.7 million features, and the workers' CPU as the range of two or three runs on four cores.

| Version | Gram matrix, turn (ns a feature) | 8 MB field | 81 MB field |
|---|---|---|---|
| NumPy and BLAS, 26 rows (dc2046a) | 45, 45 | 0.45 s | 4.7 to 4.9 s |
| Native, 32 bits (3c5f3c5), one run | 10.5, 21 | 0.39 s | 3.7 s |
| Spare rows in 16 bits (9cfe2e6) | 10, 21 | 0.23 to 0.26 s | 2.6 to 2.9 s |
| Four trials, and state that is moved less (c506383) | 12, 25 | 0.23 s | 2.1 to 2.3 s |

The kernels are bound by arithmetic: they take as long for 32 bits as for 16, and twice as long with AVX2. So a design that
reads the basis once a step, by turning it in the next step's pass, would save little, and I did not build it. Float32
products for the 16-bit rows should save about a fifth of the kernels' time, for a second copy of each loop. That is not
built either.

The native turn first wrote to a new array. It decodes a tile before it writes it, so it now overwrites the basis, and the mean is moved in
place too (82089bc). I expected a fifth, since zeroing fresh pages was the largest entry in the profile. Over six alternate runs on the 81 MB
field the CPU fell by 26, 14, 9, 3, 2 and 1%, the larger gains on a busier machine, and on the 8 MB field not at all.

What remained was mostly the copy of all state on every step.

## Freezing the basis

For a Halden worker, 16 pieces of 48 MB, the design above took 38 CPU seconds and 17 GB of traffic for each 5 s step, and a limit of 111 GB.

The usual remedy updates the basis once in a batch. That would have changed the method, and the trials would have needed new tuning.
Instead the method is the same on every step, but its mixes are multiplied into a small *recipe* and not into the basis. The true basis
is the recipe times the frozen rows and the raw snapshots since. The accuracy table did not move, except that the two steep spectra
improved about fivefold in angle, since the basis is rounded 17 times less often.

| Question | Choice | Why |
|---|---|---|
| When do chunks renew? | In turn, by their number | All at once would be a step of over 30 s, and two versions of every basis. There is one recipe for each age. |
| How long is a batch? | 17 | 13 (bfd9e31) holds less, and meets the traffic target. But a step lasts as long as its slowest worker, and some worker then always has two renewals. I had planned by the average. |
| What is kept of a step? | The raw snapshot | Its offset from the mean would need float64, or lose what steep spectra need. |
| Whose unit do the integers count? | Each feature's | A tile's unit depends on the chunks, so a restart on other ranks could not use it. It costs 2 more bytes a feature. |
| Is the basis' own Gram matrix assumed? | It is carried, and each renewal adds what its rounding changed | That correction is small, so float32 products are enough for it. |
| Which entry fixes a sign? | The largest published one | The largest overall needs the whole of every component on each step, which is most of a renewal. |

The times below are ns of CPU for each feature, on a busy EPYC (Zen 5) whose OpenBLAS was held to its AVX2 kernels.

| Version | Projection | Renewal | Renewal, wall time |
|---|---|---|---|
| The earlier kernels, on every step | 25 | 43 | |
| NumPy and BLAS for the renewal (bfd9e31) | 15 to 22 | 500 | |
| Native decoding and encoding around BLAS, and prefetching (062274b) | 8 to 13 | 240 | 240 |
| The same in three threads, tiles of 512 features | | 760 | 490 |
| Three threads, tiles of 4,096 (6bcb33f) | 16 with 17 snapshots | 220 | 86 |

BLAS took 75 ns for the renewal's product with AVX2, and 43 with AVX-512. Our own loop took 86 and 43 for a stack that was two
thirds as high, its decoding included. So the products went to BLAS. The projection stays native: with NumPy's casts and `dgemv` it took
18 to 25 ns for the basis alone. Float32 `sgemv` took 6, but a snapshot's own square must resolve 5e-8 of itself on a steep spectrum.

With one thread a step took about 8 s, and fell behind. I expected small tiles to win in threads too, as they suit the cache. They lost
to the hand-overs of the GIL.

One worker now keeps up, but two that copy to each other do not. A renewed basis goes whole to the store, and only then to the standby,
while the step waits. I have not measured how that time divides between the two copies and fresh pages. Renewing a seventeenth of
every chunk on each step, or passing each blob on as it arrives, would let the copies overlap the arithmetic. Neither is built.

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

## A field larger than a worker's memory

The state is chunked so that no worker need hold the field. Two runs at 5cdd1ef tested that, with a density near 1e19 of 1,074 MB, so
23 GB of state, and 256 workers limited to 1,000 MB each, on 64 two-core virtual machines. 2,048 uneven ranks put a step every 5 s
(`benchmarks.pod` with `--side 16384 --ranks 2048 --steps 45 --period 5`). Early in each run, a machine with four workers was killed.
That load is near the cluster's limit: in the first run a step took 5.4 s, so results fell behind.

| Seed | Steps used, skipped | With NaN | Largest worker in each fifth of the run, MB | Median delay | Worst variance, and `error` | Worst component |
|---|---|---|---|---|---|---|
| 90417 | 42, 3 | 2 | 869, 870, 870, 870, 896 | 14.0 s | 0.00017, 0.00007 | 0.09° |
| 51208 | 45, 0 | 2 | 765, 764, 764, 764, 766 | 4.7 s | 0.00012, 0.00019 | 0.10° |
