# The tester `connectors`, on the engine, precision and files

I tested `af43a709`. The engine ran on PyPI's ADIOS2 2.13, and on conda-forge's 2.12.1 with real openPMD 0.17.1.

## Finds

| Bug | What goes wrong | Relative |
|---|---|---|
| 5501 | Missing values are data in a crop of several files, or in a group. | Caused by the fix of 5234 |
| 5502 | An array from Zarr, a group or SciPy that is scaled in place is masked. | 5234 |
| 5503 | A `Put` does not open a step, so a code that asks `BetweenStepPairs` has its steps merged, or dies. | 4720 |
| 5504 | Held outputs wait twice `FirstWait` for a cluster that has ended. | 5142, 5143 |
| 5505 | Iterations in floats win over a variable that is marked as the time. | 5232, 5237 |
| 5506 | Whole times in fs, ps or µs lose to the dates of writing. | 5237 |
| 5507 | A new beat's first output is dropped if a checkpoint or a stop follows it. | 5142 |
| 5508 | A restart loses the last regular output if a checkpoint came just before it. | 5143 |

## What held

- I compared eleven sequences of C++ calls with BP5 files on ADIOS2 2.13. Nine gave BP5's steps, though of one that opens its file again I read only the last run. Two are 5503. The eight that I read on 2.12.1 did the same.
- Of 64 random chains of two runs with real openPMD, 55 were right. They used both encodings, flushes within a step, and some an axis of 70,000 points. Seven are 5507 and two are 5508. Every chain whose regular outputs were multiples of `Interval` was right.
- With no cluster from the start, only the first output waited, in four stories. A slow analysis caused no wait at a new beat, in one.
- A long axis in a moving window kept its states through a restart, on two ranks (5382).
- All 27 states that `b4ebbfcf` saved through the engine went on after the upgrade, among them derivatives and `top` (5383). I checked their status and `since`, and not their values.
- Of 62 expressions with derivatives and averages, at three magnitudes, 61 matched float64 under `evaluate`. All 16 keys of `top` did.
- Of 24 time averages of particle statistics with empty steps, 21 matched NumPy on a cluster. The others had rows behind their NaN, which the manual says stays. Six earlier cases of 5092 to 5107 pass.
- Nine random runs of three ranks with refused puts and redistributions were right (5235). So were seven variable-based series in `replay`, with particles, gaps, and data that equal the marker (5236).
- The fuzzers made 161 runs of fields, 134 of particles, 45 of reads and 13 of modes, with about 23,000 `ok` results.

## Seen, and not filed

- `derivative(n).max() / n.max()` is infinite where the maximum alone is 1e40. The entry of 5098 admits this.
- After `Append`, `CurrentStep` is 0 where BP5 goes on counting.
- All 63 complaints of the particle fuzzer were the documented failure of an integer statistic without rows.
- The field fuzzer had three differences, which I take for its reference's. Two were of 1e-4, in float16 arithmetic that Tailrace widens. In the third, a lag of a broadcast static array had no warm-up, so a PCA began a step earlier (seed 5520037, with `MOVES="2 4" DATALESS=1`).
- A temperature `t` with the unit `normalized` or `keV/T0` is taken for the times.

## Not tried

I did not try WarpX, Fortran or an MPI build of ADIOS2, the engine with cut links, or the engine's and readers' entries in LEADS.md.
