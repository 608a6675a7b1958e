# 4318: Three seconds of ESHUTDOWN cost a run its analysis

State: fixed. Harm: stops. Found by the tester of the part `backup`, a model.

## How it showed

ESHUTDOWN or ETIMEDOUT for three seconds, as a restart began, got the job refused for that run. EIO did not.

## Cause

Only six error numbers counted as faults that may pass.

## Fix

The list is turned round. `storage.MISTAKES` has the errors by which a working file system says that a path or a request is wrong, and every other is tried again.

## Test

`test_a_network_file_system_is_tried_again_whatever_it_calls_its_fault` in `tests/unit/campaign/test_storage.py`.

## Cost

An unusual error that lasts is waited for, with a warning, where it used to end the command.

## What did not work

Nothing else was tried.
