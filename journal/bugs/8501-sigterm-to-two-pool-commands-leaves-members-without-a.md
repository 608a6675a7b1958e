# 8501: SIGTERM to two pool commands leaves members without a recorder

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

Two commands got SIGTERM 0.2 s apart. The members ran on and were told `accepted`, but no further row was written, and neither command ever ended.

## Cause

That of 8502.

## Fix

That of 8502.

## Test

`test_a_member_keeps_its_recorder_when_its_new_home_is_leaving_too` in `tests/cluster/pool/test_troubles.py`.

## Cost

None was seen.
