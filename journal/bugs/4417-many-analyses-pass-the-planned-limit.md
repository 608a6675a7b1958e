# 4417: Many analyses pass the planned limit

State: fixed. Harm: promise. Found by the tester `stress`, a model.

## How it showed

With 60 small analyses and one long lag, workers stayed at about 1,445 MB on the planned 1,390, while the status said 1,310.

## Cause

An executor counted as 6 MiB and its growth. A page that it copies from the fork server is no growth, since it was resident before.

## Fix

The plan, the loans, the killer and the status count 4 MiB more for each executor, and a stand-in. See [intermediate values](../intermediate-values.md).

## Test

`test_many_small_analyses_leave_room_for_their_executors_and_a_stand_in` in `tests/unit/scheduler/test_sizing.py`. It fails without the fix.

## Cost

Up to 4 MiB of the room for data, for each analysis.

## What did not work

A larger `EXECUTOR_BASE_BYTES` was rejected on paper. That counts within the executors' 30%, so the limit would have risen by over three times as much as is needed.
