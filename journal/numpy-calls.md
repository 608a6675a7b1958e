# How does a NumPy call keep NumPy's meaning?

## The problem

Calls taken from NumPy's and Dask's own tests gave no wrong value, but small hand-written cases did. `np.reshape(x, shape, "F")` dropped
its order, `np.roll(a=x, ...)` was refused, `(x > 0) ** 2` had another type, and a gradient hid a NaN if a rank's own coordinates happened
to be evenly spaced. Each implementation had a signature of its own, so each could lose an argument in its own way.

## The choice

A call is bound to NumPy's signature in one place (`graph/calls.py`). An implementation names the parameters that it honours, and any other
that differs from its default is refused. So forgetting a parameter now gives a refusal, where it gave a wrong answer.

The differential test draws its calls from the same signatures, and fails on a parameter that it has no values for. On NumPy 2.6 that is
how it found the new `descending` of `sort`. It found nothing wrong with the new implementations on virtual arrays. It differed from NumPy
in three cases that were left alone: a float32 product that overflows only in NumPy, a variance about an integer `mean=` that wraps only in
NumPy, and `0 * NaN`, which NumPy's `dot` of a single element takes for 0.

## Inside `map`

There NumPy's names reach Dask's functions. Two were known to differ, `percentile` and `pad`. The guess that there were few others was wrong:
the same test found `argmax` (ties), `average` and `norm` (small integers wrap), `fftn` with `s`, `tensordot` of booleans, `nanstd` with too
few elements, and `var` with an integer type. Comparing signatures added `take`, `cholesky`, `svd` and the order of `reshape`'s parameters.

| Option | Verdict |
|---|---|
| Hand `f` a subclass of Dask's array | Not built: Dask's operations return its own class, so it would guard only the first call. |
| Turn each Dask array back into a virtual one | Not built: sums inside `map` would become float64, which changes released results. |
| Replace `__array_function__` while `f` is traced | Chosen. It changes a class of Dask's for a moment, under the lock that tracing already holds. |

Operators and ufuncs remain Dask's, so `@` of two boolean arrays inside `map` counts where NumPy says True.

## Reshape, repeat, cumsum and argmax

They went through Dask (`1bc91c9`), which lacks them under its query planning, and which let no slice through to the contract. They are now
fields of our own. With `benchmarks.features.analyses`, against the same Dask calls inside `map`:

| | Delay on 81 MB, ms | CPU, ms | Compile for 4,096 ranks, s |
|---|---|---|---|
| `cumsum`, ours | 169 | 288 | 0.54 |
| `cumsum`, Dask's | 150 | 306 | 1.02 |
| `reshape` and `argmax`, ours | 87 | 143 | 0.09 |
| `reshape` and `argmax`, Dask's | 99 | 189 | 1.42 |

Running is no faster, within the noise of one run. The gain is exact contracts, quicker compiling, and working under both settings.
