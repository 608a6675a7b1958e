# The fixes to the answers, the ADIOS2 engine and `replay`

A model that wrote none of these fixes tested them for about half an hour, on a busy machine, beside 0.8.0.

## Finds

| Bug | What showed | State |
|---|---|---|
| [9601](../bugs/9601-engine-skips-the-outputs-after-a-pause.md) | The fixes of 8607 and 9101 made the engine skip the outputs after a pause, even for an idle analysis. With sparse outputs it skipped all of them. | Fixed |
| [9602](../bugs/9602-state-may-not-share-a-factory.md) | The fix of 8901 refuses a state that shares a mere factory with its function. Its advice did nothing for a function. | Open. The advice works now. |
| 8304 | After the cancel of a job with a stride, `wait_for_analysis` is true between that job's steps. | Partly fixed, as before |
| 8609, 8610, 8611, 8619 | What their entries said was left does show. Each has an expected failure now. | Partly fixed |

## What held

- **The cases.** All 28 that were run pass. 8019, 8020 and 5233 have none that ran here.
- **PCA.** Eleven kinds of data were tried, with 8 and with 60 features: copied, constant, graded, tied, of low rank, complex, huge, tiny, with tails, float32 and with offsets. The variances were within 1e-13 of the largest from NumPy's SVD, at every step with enough samples. The smallest variances were not judged by their own size.
- **`spectrum`.** Eight lengths from 4 to 214 were within 4e-15 of SciPy's.
- **The stop on convergence.** In twelve families of 200 series, two errors covered 94 to 100% of the stops. They had uneven times, heavy tails, integers and sizes from 1e-150 to 1e140. With a weak part slower than the run it was 52%, and 54% in 0.8.0. The manual names that limit. A series that settles on a constant did not stop in 1,500 steps.
- **Saved states.** Those of 0.8.0 resumed for `apply(state=)`, an average of `apply`, and `time_statistics`.
- **`apply`.** Eight analyses ran 900 steps under overload, with a paused worker, a killed one and a redistribution. None hung. The six whose values were checked had no wrong one. The slow one's calls were in order, apart from steps that ran again. In a second run, with three pauses, no copy of a function got a step twice or out of order, and each fresh copy was named.
- **`wait_for_analysis`.** It was right around a second job, a cancel of the older one, and a redistribution. During replacements it stayed true, and the new job began after the promised steps. It can be true for one more step right after `cancel` returns, until the rank hears.
- **Constants of openPMD.** Bytes, characters, complex numbers and large integers are read from HDF5 and JSON.

## xarray and valid ranges (5233)

A dataset as it is opened, loaded or cropped works, with a range that is a float, packed or text. So does anything without a range.
If the variable has a range, `ds - ds.mean("time")` and `ds - 273.15` are refused. If it is also packed, with its range in stored units, so are `astype`, `where`, `fillna` and `rolling`, although no cell is dead.
0.8.0 took all those as xarray shows them. The refusal is loud, and names the attribute to delete. Its other advice, `where`, is no way out for a packed variable.

## The changed tests

| Test | Verdict |
|---|---|
| The coverage of `time_statistics` | It was looser. The bound of 98% is restored, since the value is 97.8%. With 2,000 steps, 95% must have an error in place of 85%. After the old 1,200 steps only 76% have one, which is the fix's stated cost. |
| A constant's error | As strict, for the new rule. |
| The four tests of xarray's ranges | Stricter. They demand the refusal, and then the old values. |
| A static array and a new IO | As strict for another file. A new IO that appends to the same file has no test. |
| An empty file is no step | As strict. But the engine's tests set a long `StepWait`, so none could see 9601. |
| The pinned imports, admission, and a coverage's new field | Only extended. |

## Leads

- While a slow job with a state works off its backlog after a pause, a quick job of the same priority gets no output. That lasted for the remaining 35 s of one run. 0.8.0 held the simulation instead.
- If the cluster stops calling that slow job `preparing` before it has caught up, a later pause may wait for it. A pause after 35 s did not.
- Under overload, a slow `apply` got a fresh copy eight or nine times in 600 steps, around three pauses of workers. I did not look for the cause of each.
- 8017, 8303, 8306, 8612 and 8617 were tried only by their cases.
