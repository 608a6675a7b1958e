# 130: Receipts stay pending though their steps are published

State: fixed. Harm: promise. Known in 0.5.0, and shown by the record tester.

## How it showed

The scheduler and both workers were paused, and the rank formed a new run on a new scheduler and worker. The old workers woke, and the rank went back to their run.
Six of its steps were published `ok` and two `lost`, and all eight receipts stayed `pending`.

## Cause

A rank that left a run threw away its outbox and its reserved buffers. On its return it knew nothing of those steps. The two that were `lost` it had voted for, and had put while it was away.

## Fix

The rank parks the run that it leaves (`Rank.parked`). It keeps the pending steps, and goes on copying those that it has voted for. If it is directed back, it offers them
as in any new epoch, so all eight steps are analysed and `accepted`. It forgets the parked run once the new cluster has had a job, since the old run cannot come back after that.
Until then the new run needs no buffers, so the rank's memory stays within its bound.

`Receipt.wait` still returns `pending` at once while the run is parked, as that run may never come back.

A receipt does stay `pending` where no outcome is known, or none of the other two statuses is true: the step's verdict went with all the workers that knew it, or its piece never arrived.
`close` lists such steps as `undelivered`.

## Test

`test_ranks_return_to_their_run_and_its_state_when_its_workers_come_back` in `tests/simulated/recovery/test_takeover.py` no longer excuses undelivered steps.

## Cost

A rank holds its old buffers for as long as its new cluster has no job.

## What did not work

Keeping only the receipts was rejected before it was written. A returning rank cannot tell a step that was analysed from one that was committed as `lost`,
and the steps that it put while away would still be lost.
