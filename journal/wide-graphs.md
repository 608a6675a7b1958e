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

`python -m benchmarks.wide_pca --steps 1` on a quiet Zen 3, in CPU seconds for 10,240 samples. Errors were 5e-8 at most.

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
later axes alike gives 144, the fewest for three exchanges among 4,096 pencils. That is still 600,000 tasks, and misses the target of 5 s.
Going back to blocks between the stages would need 64, but send the field over the network once more on every step, so it was not built.
