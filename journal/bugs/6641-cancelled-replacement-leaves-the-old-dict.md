# 6641: Cancelling a dict's replacement before it starts leaves the old dict running

State: fixed. Harm: promise. Found by a model that tested 0.7.0, as a lead without a case.

## Cause

A recipe's cancel ended all that ran under its name. A dict had no record before its first redistribution, so its cancel ended one program, and the dict that it was to replace went on.

## Fix

The latest version stands for the job, whatever its kind, so the versions that it was to replace end with it (`Supervisor.cancel`). See [one record](../serving-and-proposed.md).

## Test

`test_cancelling_a_dicts_replacement_before_it_starts_ends_the_old_dict_too` in `tests/simulated/jobs/test_records.py`.
