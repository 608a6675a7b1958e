# 8407: An orderly end of all workers loses an accepted step

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The scheduler ran outside the allocation. All workers had SIGTERM, everything was saved, and new ones came. The first step that they accepted was `lost` for each analysis with state.
After a kill, 62 steps that the ranks had held were accepted, and their rows said `missed`.

## Cause

A coordinator asked for the saved state by writing a `lost` record. After the loss of both coordinators, it first wrote off every step that those might have published, even if the ranks still had it.

## Fix

A coordinator whose state is lost writes nothing. Once the scheduler knows its watermark, its worker lists the directory, and the next epoch goes on at the very same step. The state version `RECALLING` is gone.
A step is written off only if its own input is lost. If the lost coordinators may have published it, it has no `lost` result, so later values name it in their gap.

## Test

`tests/simulated/recovery/test_recall.py`.

## Cost

The first version published a step again with another value. See [9501](9501-a-step-is-published-again-with-another-value.md): if the save is older than the lost state, a step that the lost workers may have had enters the state, and its result is missed.

## What did not work

Keeping such a step's result back needs evidence that the old workers never had the step. A rank has that if its link had closed, but not if the link was only silent, so after a silence the held steps' results are missed.
If the scheduler was lost too, and a worker with an older placement remains, the steps that the lost scheduler may have decided are still passed over before the recall.
