# 409: A NaN time hangs every reader of a large result

State: fixed. Harm: stops. Found by the clients' tester and the operator's tester.

## How it showed

Once the simulation's `time` was NaN, a result over 512 KiB hung its readers, the recorder and `watch`, whatever their timeout.

## Cause

A large value comes in slices, and the poller checks that each slice has the same record as the first. A record with a NaN does not equal itself, so the poller began again for ever, and each answer restarted its timeout.

## Fix

The records are compared in their encoded form. That also covers the times in a record's watermark.

## Test

`test_a_value_that_comes_in_slices_may_have_nan_as_its_time` in `tests/cluster/client/test_results.py`.

## Cost

None.

## What did not work

Nothing else was tried.
