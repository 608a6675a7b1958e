# 306: An edit that keeps a state drops its lags

State: fixed. Harm: lost, wrong. Found by the operator tester.

## How it showed

`time_average(derivative(u), version=1)` was 1.0 for 6.556 after the code before it was tidied. A change of a later alert's level
did the same, also with `replace=True`. Nothing said that a step was missing.

## Cause

Lags went on only if one digest of the whole analysis was unchanged, while the scan went on by its own. The first step was then
`warmup`, and never entered the state.

## Fix

The lags that feed a scan are part of its state. The compiler finds them by following the tasks back from the scan's update, and
notes how many steps of each are needed. It names each by a role that no later edit changes: the time, a simulation array, or the
nth computed input. `campaign/earlier_lags.py` matches them by that role.

They go on together or not at all. If they cannot, as when a versioned scan gets a longer lag, the resumed state holds a remark,
which becomes the first result's `reason`. It lies in the state so that it survives a failover.

Under a `version=`, a lag of a computed value holds what the earlier code computed. That is the analyst's word.

## Test

`tests/unit/campaign/test_earlier_lags.py`. An older test asserted that a versioned edit drops the lags, and now asserts that it
keeps them.

## Cost

Each saved chunk has three more fields. The signature's digest of lags is gone.

## What did not work

A better digest in the signature was rejected on paper. Whether the old chunks cover the new ones depends on both decompositions,
which the scheduler does not see, so steps could still have been dropped in silence.
