# The tester `clients`, on the fixes of 5141 to 5155

I tested `6522194d`. Stalled turns left time for only three batches of experiments, so these were aimed probes, and no fuzzer ran.

## Finds

| Bug | What goes wrong | Relative |
|---|---|---|
| 5231 | A float32 `derivative` overflows before its mean, maximum or alert. | 209 |
| 5232 | A counter called `t` wins over a variable `time`. | 5146 |
| 5233 | `astype` and `where` turn values outside `valid_range` into data. | 5141 |
| 5234 | An array that is scaled in place is masked by its old range. | 5141 |
| 5235 | A put of the new blocks before `redistribute` stops the run, if one rank's shape is unchanged. | 5149 |
| 5236 | Unwritten integers of a variable-based series are zeros. | 5144 |
| 5237 | Times that are whole numbers lose to the dates of writing. | 5146 |
| 5238 | A temperature `t` in joules is taken for the times. | 4806, 5145 |

The last release passes the cases of 5232, 5234 and 5237, and fails those of 5233 and 5238.
5233 and 5234 pull in opposite directions: xarray's encoding does not tell whether values have changed. So do 5232 and 5237. A refusal may be the only safe answer to 5233, 5234 and 5237. Their cases ask for the right value, and would have to accept one.

## What held

- Of 39 float32 expressions at physical magnitudes, 25 matched float64 NumPy under `evaluate`, and 3 were refused. The other 11 overflowed or underflowed behind operations that the manual does not list as widened: comparisons, `count_nonzero`, `log`, `exp`, `sort`, percentiles, `astype` and `nan_to_num`.
- `valid_range` survives `concat`, `chunk` and `roll`.
- Maths on `x.time` with float32 fields was right at a time of 1000 with steps of 1e-6.
- On two ranks, one step with a misspelt shift (5155) failed for a scan, a lag, a window, a derivative and a time average. No state took it in.
- A put that fits neither the old blocks nor the new is given up at `redistribute`, on three ranks (5149).

## Seen, and not filed

- `np.nan_to_num(n * n * 10).mean(...)` gives a finite 3.4e38 for 2.3e39. NumPy in float32 gives infinity.
- An axis `time` with a counter wins over a variable `t` in seconds. The code means that, but the manual does not say so.

## Not tried

I read the engine's changes for 5142 and 5143, and did not run them. `_follow` becomes patient when two steps come at once, and I did not check how long that waits without a cluster.
Unwritten rows of particles in a variable-based series probably pass as 5236 does.
I did not try C, Fortran, particles, the fixes of 5091 to 5110, analyses in company, or LEADS.md.
