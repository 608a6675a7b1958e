# 5064: A dataset of `open_results` can no longer be pickled

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

`pickle.dumps(open_results(DIR)[name])` raises "Can't pickle local object 'read.<locals>.<lambda>'". So a script that hands a dataset, or a slice of one, to a pool of processes fails. It works with `b4ebbfcf` (U1, K3). It repeats every time, and the control, which loads the dataset first, passes. The variables have also lost `preferred_chunks` from their encoding.

## Cause

New with 15c5ca7d. Each lazy variable holds its `CheckedStore`, whose checksums are a `defaultdict` of a lambda (`read` in recording/store/checksums.py).

## Fix

The checksums' default is no lambda, and the variables have their `preferred_chunks` again.

## Test

`test_a_recording_can_be_handed_to_another_process` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

None.
