# 201: A PCA's `error` is too low, and depends on the processor

State: fixed. Harm: wrong. Found by running `.ci/run` on another processor.

## How it showed

For the same data and variances, `error` was 0.0085, 0.0707 or 0.0286 with OpenBLAS' kernels for Haswell, SkylakeX and Sandybridge. The truth was 0.078. A unit test failed on some machines for that.

## Cause

Two faults met. The estimate was the mean of two squared normal numbers, one for each probe, which is under a fifth of its expectation 18% of the time. And the draw depended on the processor: a new direction has no overlap with the one
in its place, so LAPACK's sign stood, and that sign goes into the probes. The scores' signs with `components=False` came about in the same way.

## Fix

- There are 16 probes.
- A fixed, arbitrary mix of a new direction's entries decides its sign.
- The estimate is the geometric mean of two: the scatter that was dropped along a direction, and what its eigenvalue gains if all that was dropped within the basis is put back.

A state of 0.4.0 or 0.5.0 has two probes. `analyses/pca/upgrade.py` rewrites its shapes, and its first step copies those probes into the new ones. So it resumes whole, but what it had dropped is estimated as roughly as before.

## Test

`test_error_is_within_a_factor_of_five_on_other_fields` (9 of its 18 cases fail on 0.5.0) and `test_neither_error_nor_the_scores_signs_depend_on_the_signs_that_lapack_picks` in `tests/unit/analyses/test_analyses_pca.py`. The test that failed is unchanged.
All of `tests/unit/analyses` passes with the three kinds of kernel, and the samples of formats 1 and 2 resume.

Four tests that count a state's bytes have the new counts. One tolerance went from 1e-6 to 5e-6, since it had passed by luck: over 30 draws of its weights, 2 were beyond 1e-6 both before and after the change, the worst at 2.6e-6 in 0.5.0.

## Cost

Each feature takes 28 more bytes for float32, so the full method holds 38 times the field where it held 31. A sketch of 256 MB holds 44 MB where it held 35, and at most 0.82 GB where it held 0.68. The passes over the basis read that many more rows. Their time was not measured.

## What did not work

These are from a float64 model of the method. A cell has the share of results whose estimate was not within a factor of five of the truth, and the lowest and highest ratio. The first column has 2,400 results in its last three rows, and 1,200 above.

| Estimate | 0.95^i, 4 components, no spare | 0.95^i, 1 component, 2 spare | Other modes from halfway |
|---|---|---|---|
| Along the direction, 2 probes (0.5.0) | 7.8%, 0.07 to 5.7 | | 10.8%, 0.04 to 4.2 |
| The same, 8 probes | 0.8%, 0.09 to 2.7 | | 0.8%, 0.10 to 1.9 |
| The same, 16 probes | 0.6%, 0.08 to 2.2 | 0.2%, 0.12 to 2.2 | 0.8%, 0.09 to 1.8 |
| The eigenvalues' gain, 16 probes | 0.3%, 0.25 to 6.1 | 1.9%, 0.17 to 18 | 0, 0.31 to 1.8 |
| The same with a jackknife | 1.5%, 0.11 to 8.1 | 2.5%, 0.06 to 15 | 0, 0.30 to 1.8 |
| **The geometric mean** | 0.0%, 0.20 to 2.6 | 0.1%, 0.16 to 4.0 | 0, 0.22 to 1.8 |

More probes alone stop helping at 8: where a mode has been split between directions, the scatter along one of them is the wrong quantity. The eigenvalues' gain is the right one, and went in first, but the new test found it 11 times too high. The probes' noise in a weak
direction lifts that above the components. A jackknife removes that bias and adds more noise than it saves. An estimate from random probes can always be unlucky, so about one result in a thousand is still off by five where over half of the variance is dropped.

Keeping the state's shape by averaging two probes over time cannot work, since each is one fixed draw.
