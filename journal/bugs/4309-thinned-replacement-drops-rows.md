# 4309: A thinned replacement drops the old job's backlog

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

A slow analysis was replaced by one of `u[::4]`. Six of eight published steps got no row, and the recorder exited 0.

## Cause

A late result could only fill in a `missed` row, and those were made for the new job's steps alone. Any other was thrown away and confirmed. A recorder that was run again also went on after the run's last row, whichever job had made it.

## Fix

A result without a row gets one, at the store's end, and readers sort by step. A recorder goes on from the first step of its job that has no result on disk. So the count of polls now decides only the order of rows.

## Test

`test_the_backlog_of_a_job_that_a_thinned_one_has_replaced_gets_its_rows` in `tests/unit/campaign/test_recording.py`.

## Cost

Plain Zarr may show such rows out of order.

## What did not work

Making `missed` rows for the old job's steps as well was considered. It would have left a result's fate to a forecast of which steps are still to come.
