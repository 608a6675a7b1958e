# The executors and the translator

The tester of the executors, a model, wrote none of this code. It found one cause of wrong values, and one of changed bits.

## What held

| Tried | Against |
|---|---|
| Sums of 25 terms with `exp`, `log`, `hypot` and powers, in four real and complex types, on a real cluster. The inputs had random bits, infinities, NaN, signed zeros and subnormal numbers. | NumPy, but for the two corners below |
| Four such sums on the ranks, then on the workers beside another job, then on the ranks again and through a killed worker | The same bits |
| 20 analyses with gradients, stencils' variances, `argmax` and weights, on C and Fortran ranks, alone and in company. A worker and executors were killed, and translators were killed or paused 211 times. | NumPy, and the same bits |
| 483 random sums, means and variances in one process, after the fixes | The same bits beside reductions of their own parts, and NumPy for float64 |
| Full-size weights on Fortran fields, terms with 36 or more functions, and the new paths, at the limit that `plan` names, through a killed worker | 80 to 91% of the limit |
| Three new seeds of `planned_limit` | 55 to 88% |
| A running sum and a time average of such terms, saved by 0.7.0 | They resume, and the sum equals NumPy's |
| The old cases 223, 4407 and 4612 | They pass |
| The new long check `sums`, for one round of 26 faults. Four fifths of the 3,765 puts sent only their sum. | The checker |

Two corners stay. In a sum, `x ** -1.5` is 0 where NumPy's is subnormal, which takes an `x` above 1e205.
And `np.power(-inf, 0.5)` is infinite, as in C, where NumPy's shortcut gives NaN. `x ** 0.5` agrees with NumPy.

## What changed

- [7100](../bugs/7100-two-roundings-of-one-function.md): a function keeps NumPy's bits wherever its last bit could decide a term.
- [7101](../bugs/7101-shared-sine-changes-a-sum.md): a sum with functions of its own reads no stored result.
- The checker has the analysis `summed`. Its judge expects exactly eight bytes of each rank, unless a passing job reads that rank's elements.

## Not tried

Arm, AVX2 alone, C and Fortran programs as ranks, priorities at the translator, a paused worker during a compile, particles, streams and arrays on a device. The cost of the two fixes was not timed.
