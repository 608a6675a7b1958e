# A wide exact PCA, and compiling for 4,096 ranks

## The PCA of 2,048 features

It took 2.6 to 3.5 times NumPy's CPU, and at 640 pieces it was refused. We suspected the native product, but for 8,192 samples it took
316 ms against 372 for BLAS. The time lay in what does not shrink with a piece: 50 ms and 32 MiB for its own scatter matrix, and then
1.46 s for all the eigenvectors. So pieces are now joined until they are as large as that matrix, and only the leading vectors are found.

| For the leading eight | Cost on a Zen 5 | |
|---|---|---|
| `eigvalsh`, and then inverse iteration | 0.54 s, and a factorisation for each vector | Not built. |
| Block Lanczos | 5 ms a step, and we estimated 200 steps for noise | Not built. |
| **Lanczos with one vector** | 1.35 ms a step | It can miss a repeated eigenvalue, as a travelling wave has. A Cholesky factorisation proves that it did not, and otherwise LAPACK takes over. |

`python -m benchmarks.pca.wide_pca --steps 1` on a quiet Zen 3, in CPU seconds for 10,240 samples. Errors were 5e-8 at most.

| | 16 pieces | 640 pieces | NumPy |
|---|---|---|---|
| Waves | 1.56 | 2.34 | 2.07 |
| Noise | 2.42 | 2.97 | 2.38 |

## Compiling

| Seconds on a Zen 3 | Before, in an earlier run | After |
|---|---|---|
| `map_overlap` | 9.3 | 5.3 |
| A 3-D FFT of 47 MB pieces | 26 | 10.4 |

Dask writes a halo as 26 tuples for each chunk, and its conversion tried every slice in them as a key. We now read those tuples ourselves.

The FFT's first two stages cut the same axis, so the third joined 256 cells for each pencil: 288 transfers for each rank. Cutting both
later axes alike gives 144, the fewest for three exchanges among 4,096 pencils. That was still 619,000 tasks, and missed the target of 5 s.
Going back to blocks between the stages would need 64, but send the field over the network once more on every step, so it was not built.

## Fewer pencils

No function took more than an eighth of the FFT's time, so only fewer tasks could halve it. The count is that of the pairs of pencils that meet, and
nothing requires a pencil for each rank: sixteen neighbouring ranks share a worker, which runs their pencils one after the other anyway. So a transform now
has 1,024 pencils at most, unless each would exceed four chunks. A task with several outputs would have kept the 4,096, but needs a new kind of task in the executor.

These are for 47 MB pieces, compiled on a busy Zen 5. The last column is by the program, for the fullest worker with 16 ranks.

| Ranks | Tasks | Program, MB | Seconds | Reserved for intermediate values, GB |
|---|---|---|---|---|
| 16 x 16 x 16 | 619,000, now 89,000 | 29, now 4.2 | 11 to 12.5, now 1.6 to 2.7 | 6.7, now 6.7 |
| 64 x 64 x 1 | 553,000, now 145,000 | 27, now 7.8 | 12, now 2.6 to 4.3 | 6.0, now 4.9 |
| 12 x 10 x 14 | 210,000, now 86,000 | 10, now 4.1 | 5.8, now 1.5 to 2.6 | 7.9, now 8.8 |

At first the second row needed 19.5 GB: its 16 pencils took turns among 64 ranks, and so went to the first 16, which are one worker's. They are now evenly spaced.
A worker receives as many bytes as before, in a quarter as many values. Joining and transforming a pencil took about 20 ns an element at either size. No cluster of this size has run it.

An exchange among all ranks at once is still too large: a 2-D FFT on 64 x 64 ranks has a million parts by this count, and a 3-D one on 4,096 slabs more.

`map_overlap` has a task for each of a chunk's 26 halos, and those must stay, since each runs where its data lies. They now share one object for each side, where each had its own formula
to build, measure and pickle. In five turns that took 4.2 to 4.7 s, against 5.4 to 6.1. About a third of what is left is Dask making its own graph.
