# 319: A subclass of `ndarray` comes back as a plain array

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

A Kalman filter's `np.matrix` was a plain array after a restart from files, so `*` went from a matrix product to an elementwise one.

## Cause

Every array but a masked one was saved as `.npy`. A NumPy number in an object state likewise came back as an array of no axes.

## Fix

Only `ndarray` itself is plain, and our own uniform arrays. Other classes are pickled, and so is a NumPy number where the state is an object.

## Test

`test_the_objects_of_a_resumed_state_keep_their_types_and_get_the_recipes_classes` in `tests/cluster/campaign/test_own_code.py`.

## Cost

A state that 0.5.0 saved has already lost its class.

## What did not work

Nothing was tried in vain.
