# 4722: A large peek fails after a short pause

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

A peek of 96 MB raises `CaptureLost` if its client pauses for 8 s during the download. The scheduler drops the peek after 5 s, and the download lies outside the code that submits it again. 0.6.0 has it too.

## Cause

The download lay outside the code that submits a dropped peek again.

## Fix

If the download fails and the scheduler has forgotten the job, the peek is submitted again.

## Test

`test_a_large_peek_that_is_dropped_during_its_download_is_submitted_again` in `tests/cluster/client/test_slow_readers.py`.

## Cost

The value is then that of a later step.
