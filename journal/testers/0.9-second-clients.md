# The clients and connectors again, at `ceb5a862`

The tester is a model. It had four cores of a busy machine for an hour.

## Finds

Their entries in [the index](../bugs/INDEX.md) have their states.

| Bug | Harm | What | In 0.8.0 |
|---|---|---|---|
| 11053 | wrong | After a change of its points, a sketch published modes that were up to 127% off. They grew worse at each renewal of the frozen basis. | Yes |
| 11052 | promise | At a second pause in a row, the engine held the code for the backlog of an analysis without state. WarpX took 58 s in place of 18. | Yes |
| 11054 | promise | If the ranks have drifted apart, a pause held the late one for all of `FirstWait`, and no later output was analysed. | No |
| 11051 | promise | An admitted slice with strides takes 0.3 to 0.8 s in every `put`. | Yes |
| 11050 | promise | `job.contract` raised `KeyError` for a job with sums whose priority was not 0. | No |

The scripts of 11050 and 11052 pass at `bf41ceab`.

## What held

- **Fortran and C++.** About 85 generated programs on one or two ranks had seven types, up to three blocks, static weights, floating-point traps, and a layout that changed between steps. The layouts had ghost cells, reversed, permuted, interleaved and unaligned axes, components, stacks, staged arrays and lent buffers. In about 30 the ranks made sums. None crashed, every result matched NumPy, and no put took over 0.07 s.
- **C.** Four runs on two ranks with ghost cells, a nodal axis, lent buffers and sums matched NumPy.
- **The bound.** Contracts near 200 MB stayed within it for plain, permuted, narrowed and packed arrays. So did a first put with 96 MB of static data, 160 MB of elements and 7.8 million picked ones, which took 0.08 s.
- **The PCA of many features.** About 80 sketches and 25 full PODs were held against an exact SVD, and that against scikit-learn where it applies. They had twelve kinds of data, five types, scales from 1e-100 to 1e100, offsets, weights, `forget` and steps with NaN. No variance was off by more than three times `error`, or 0.2% where that is more. The means, the well separated modes and their scores were right.
- **The PCA of few features.** In 409 cases with heavy tails, graded scales and five types, no variance above 1e-11 of the largest was more than 7e-5 from scikit-learn's, or from NumPy's for complex data.
- **`replay`.** Nine runs from HDF5, netCDF and Zarr on up to five ranks, seven with a killed worker, gave every step. Three kinds of PCA, a cross-spectrum, a second derivative, a time average and a variance matched scikit-learn, SciPy and NumPy.
- **Pauses on two ranks** cost no output while the ranks met at a barrier before each, even with 0.4 s of imbalance.

## WarpX

conda-forge's WarpX 26.10 ran on one rank with the default waits, beside an analysis of 3 s a step. In the first two rows, the runs with one pause and with none took turns.

| Analysis | Iterations | Seconds without a pause | With one pause | With a pause before every later output |
|---|---|---|---|---|
| With a state | 300 | 13.0, 13.1, 13.1 | 12.7, 12.9, 13.1 | 17.2, 15.6 |
| Without, at `bf41ceab` | 300 | 11.9, 17.2, 11.5 | 11.3, 11.6, 14.3 | |
| Without | 400 | 18.3 | | 58.2 |
| Without, at `bf41ceab` | 400 | 15.0 | 18.4 | 21.6 |

The machine's load moved single runs by several seconds. With one pause, no later output took over 0.4 s.

## Leads

- If the last output follows a pause while an analysis is behind, WarpX's exit takes 5 s. That is probably the wait of 4139.
- With a pause before every output, each costs WarpX about 0.5 s even for an instant analysis. One step of 4 s in an analysis with a state then cost it eight to eleven outputs, or over twice that time.
- The status showed `behind` as 0 while an earlier leg still had a backlog.
- By reading, since the fix of 8611 a program that rolls back once, and then reopens its output with the same settings, loses its live output.
- gfortran 12.2 itself crashes as it compiles `tailrace_put(..., z%im)`. `z%re` and `aimag(z)` give the right values.
- Under Open MPI 5 the engine ran only twice, on three ranks, and both runs met 11054. Not tried: particles from Fortran or C++, a sketch of 256 MB or more, and WarpX on several ranks.
