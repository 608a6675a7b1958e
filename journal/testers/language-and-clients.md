# The tester `clients`

A model, for about 55 minutes. It tested `e4abf3c4`, and at the end `6eab28b2`, which has the fix `6df9d931`. Each find failed twice on a real local cluster, and its control passed. The ranks of those cases are bridges in the script's own process.

## Finds

- Regressions of `6db384d8`: 5092, 5093 and 5094 come from the fix of 4618, 5103 from the check for stale coordinates, and 5105 from the fix of 4620.
- Relatives that it had missed: 5091, 5095 to 5102, and 5104.
- Regressions of `6df9d931`: 5106, 5107 and 5108. That commit cures 5091 to 5102 and 5104.

## What held

- A new fuzzer of float32 in SI magnitudes, against NumPy in float64, ran 3,049 analyses and gave 5095 to 5098. After the fix, 938 more had no difference.
- A new fuzzer of the data path had ranks in Python, C and Fortran put bursts of up to 15 steps, with ghosts, strides and lent buffers, while readers came and went. In 39 runs of 10,334 steps, nothing differed in 9,056 streamed arrays, 3,333 results, 254 peeks, 871 captured steps (read and saved), and 5,571 tables with ids above 2^60.
- 182 analyses, packed ones among them, had the same bits alone and beside others.
- Windows with hops, lags, time slices, `every=` on particles and moving coordinates gave 8,384 right values. An infinity was excused where the result is float32.
- The earlier fuzzers, with new seeds, found nothing in 438 runs of fields, 119 of particles, 125 of reads and 10 of PCAs. Their complaints were the new failures of integer extremes, a widened float16 product, and a lag of a static array, which has no warm-up. 125 of the runs of fields used the AVX2 or baseline loops.
- Of 61 analyses that were saved by the last release, all but those of 5094 went on with the same values. After the fix, all did.

So nothing pointed at `2c6a98d7`.

## Leads

Confirmed: a first infinity (5104), sparse integers (5100), `aweights` (5096), and `client.array` twice (5091). Tables mark a histogram's bins, but captures and PCAs did not (5102). A weighted `nanpercentile` does fail if a weight is NaN where the value is. That is loud, and has no case. The other variants of the native loops, hops, `every=` on particles, and puts from C and Fortran held.

Seen once, with no case:

- `top(k, by=w * w)` picks wrong rows if the float32 product overflows. The manual allows that, though `max` and `alert` see float64.
- A stale coordinate goes unnoticed as the level of an alert on a reduced value, and as `end_values` of `np.pad`.
- `np.take` refuses static indices, which indexing accepts.

Not tried: faults under the fuzzers, the dashboard, Flang, and the leads under `clients`, most of which are about redistribution.

The four new fuzzers need `rig.py` and `fuzz_fields.py` of the tester `answers`.
