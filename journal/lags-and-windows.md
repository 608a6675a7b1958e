# How are earlier steps kept for lags and windows?

## The problem

A lag was pushed down to the simulation's array, and the store kept that many raw steps. At Halden's size a maximum lagged by 64
steps needed 165 GB a worker to remember 64 numbers, and a stack of such lags computed the maximum once for each. A spectrum over a
stack of lags was also wrong after a skip, since a lag reaches across the gap.

## Lease or state

Both are built, and the compiler chooses by size. These are from `python -m benchmarks.features.history` on an 81 MB field, in ms.

| Analysis | Kept as | Delay | CPU | Kept |
|---|---|---|---|---|
| A maximum less its lag by 32 | A lease, as in `1bc91c9` (measured with `CARRY_RATIO` set to 1e30) | 81 | 167 | 32 fields |
| | State | 47 | 49 | 32 numbers and one field |
| The mean of a window of 8 whole fields | A lease | 196 | 613 | 7 fields, each moved once |
| | State (of `abs(x)`, which forces it) | 346 | 1,694 | 8 fields, copied on every step |

On an 8 MB field the two ways of lagging were level (11 and 13 ms). The ratio of 8 at which state wins is not tuned. It allows for
the several versions and the second copy that state has in memory.

## Failed steps

State does not advance on a failed step, whereas a lease does not care. These ways to deal with that were weighed, and only the last
was built.

| Option | Verdict |
|---|---|
| Pass over failed steps, as a scan does | A carried value and a leased time would then belong to different steps, which gives a wrong derivative with status `ok`. Also, a value that makes the analysis raise would stay at the same lag for ever. |
| Save the histories of a failed step, but not its scans | It needs a second kind of commit, and does nothing for a crash. |
| Note the last step in each history, and leave a hole for a step that it missed | A lag gives the right value or `warmup`. |

To tell a failed step from a skipped one, a history needs the number of the previous accepted step. The store gives that only with a
lease, so a carried lag leases one step. A lag of 1 is therefore never carried, and derivatives behave as they did. A window needs no
lease, since either kind of gap empties it.

## Gates

Warm-up used to be a count of leased steps, which carried lags and windows with a `hop` do not have. Letting the missing value
propagate is not enough: a scan's step counter does not depend on its input, and would count the warm-up. So each expression has gates
(`graph/warmup.py`), and state, windows and results wait for them.

## `time_average`

The trapezoidal rule needs the previous step in the state, which adds half to the size for float32. Weighting each step by the interval
before it would save that, but gives the first step no weight, and is biased wherever steps are skipped.
