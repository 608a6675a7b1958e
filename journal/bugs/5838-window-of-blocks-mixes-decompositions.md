# 5838: A window of each block's values still mixes decompositions

State: fixed. Harm: wrong. Found by the tester `last`, a model.

## How it showed

G7, X3. `means` has each of two blocks' means of a field that never changes. A recipe has `(means.window(2).max(axis=1) - means.window(2).min(axis=1)).sum(axis=1)`, and its running sum. The border moves. The next result is 2 for 0, as `ok` and with no `reason`, and the running sum keeps the error. A dict does the same. With a `lag` in its place, such an analysis warms up. The entry of 5302 says that "lags and windows of either kind of array fill up again".
It showed in 2 of 2 runs, of two scripts. The control, with the same blocks, passes. It is no regression: a65b2faf, f548b603 and b4ebbfcf do the same.

## Cause

Not established. `_resume` (campaign/helper_tasks.py) empties lags by passing `failed_steps=None` to `Rechunk`, which seems not to reach a window's history.

## Fix

The guess was right. A window notices failed steps by its own gap, so it had been exempt, but other blocks leave no gap. It now fills up again whenever the lags do.

## Test

The analysis `swing` of `test_no_state_or_lag_mixes_the_values_of_other_blocks_at_a_restart` in `tests/cluster/client/test_rebuilt_jobs.py`.

## Cost

None.
