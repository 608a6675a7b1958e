# 10003: A top job with a lag skips most steps because of a lower flood

State: fixed. Harm: promise. Found by the tester of the record, a model.

## How it showed

In the setting of [10000](10000-a-second-alert-skips-for-a-lower-flood.md), the top job read a fortieth of the field with a lag of 20 steps. It skipped 95 to 111 of about 115. So it did in 0.8.0.

## Cause

Its steps took the rank's three small buffers, which were never handed over, and so stayed taken for the whole lag. Once they were handed over, their copies waited behind the flood's, as in [10001](10001-static-arrays-wait-behind-a-lower-flood.md).

## Fix

A rank hands a small step over as soon as only a lag holds it. The small room is counted in bytes, so it holds more than three smaller steps. Those two changes left 96 skips on real links. With the top priority's own link for copies there were none.

## Test

`test_a_job_with_a_long_lag_skips_no_step` in `tests/simulated/jobs/test_floods.py`.

## Cost

While the slots are full, a small lag's steps cross the network twice.
