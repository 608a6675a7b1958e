# 8024: A large lag or window warms up again at each redistribution

State: open. Harm: promise. Found by the reader of the journal, a model.

## How it showed

The manual's table of legs admits it: a lag or window of over 1 MiB that feeds no state gives `warmup` again after a redistribution, and an alert on it is blind meanwhile.

## Cause

Workers hold such a lag by keeping the earlier input, which is in the old leg's blocks. Only lags that are carried as state move to the new ones.

## Fix

None was tried. A `scan` at the end of the analysis makes the lag a carried one. Carrying every lag would cure it, at the price of that state's memory and copies.

## Test

`test_a_large_lag_that_feeds_no_state_goes_on_after_a_redistribution` in `tests/cluster/bridge/test_redistribute.py` is an expected failure.
