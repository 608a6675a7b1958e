# 8517: Cancelling a kept job makes every running member hold its place

State: fixed. Harm: stops. Found by the tester of the pool, a model.

## How it showed

After a cancel, members stayed `finished` for results that their recorders had long written, and the queue never moved.

## Cause

The home waited for the scheduler to mark a cancelled job's results as recorded, which it does only for jobs that go on.

## Fix

For a cancelled job the home goes by the recorder's own word, as in 8503.

## Test

`test_a_cancel_under_a_running_member_does_not_hold_its_place` in `tests/cluster/pool/test_troubles.py`.

## Cost

That of 8503.
