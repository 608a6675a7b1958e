# 5752: A redistribution still takes up an edited .npz that a module reads at its import

State: fixed. Harm: wrong. Found by the tester `borders`, a model.

## How it showed

G7, X3. A module of `import_on_workers` has `calibration = np.load("gain.npz")` and `GAIN = int(calibration["gain"])`. `np.savez` changes the gain from 1 to 100 for the next batch job. After a redistribution a dict's sum goes 8, 16, 24, 32, 832, 1632, as `ok` and with no `reason`. A recipe's state is reset in mid-run: 8, 16, 24, 32, 800, 1600. These are the very numbers of 5564.
It is the same with `f = open(path)` and `GAIN = json.load(f)`, if `f` is never closed.
It showed in 2 of 2 runs for each kind of job. The control, without a redistribution, passes. It is no regression: f548b603 does the same.

## Cause

From reading: an `NpzFile` keeps its file open. `_changed_at_ns` (campaign/imports/import_inputs.py) takes any write to an open file for data, and so does not look at the variables, although the import has copied a value out of it.

## Fix

The reading was right. With the digests of 5751, a write to an open file counts if some variable is seen to differ. It is still taken for data if the import has made only a factorisation or the like of it.

## Test

The kind `left open` of `test_no_leg_takes_up_a_file_that_has_changed_since_a_modules_import` in `tests/cluster/client/test_rebuilt_jobs.py`.
