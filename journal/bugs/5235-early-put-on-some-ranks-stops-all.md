# 5235: A put of the new blocks just before `redistribute` still stops the run

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

Load balancing moves a cell between two of three ranks, and the code puts once before `redistribute`. Those two puts are refused, and that of the unchanged rank is not. All call `redistribute` after the same time step. `wait_for_analysis` then raised "rank 2 called redistribute before step 1, and ranks 0, 1 did not", and steps 2 to 5 had no value (S2, X2, X3). Trying the put again does not help. Without `wait_for_analysis` nothing raises, and those steps have no value either. This is what remains of 5149. In the control the refused shapes fit neither the old blocks nor the new.
It showed on every try, of two or more, and the control passes.

## Cause

`Refusals.leave_blocks` keeps a step open if its arrays fit only the new blocks. That assumes that every rank was refused. A rank whose shape stays the same has used the step.

## Fix

`redistribute` gives up a refused step whatever its arrays were. The code that compared them with the old and new blocks is gone.

## Test

`test_ranks_agree_on_a_redistribution_after_a_refused_put` in `tests/cluster/bridge/test_refused_puts.py`, and the tester's case.

## Cost

A program can no longer learn from a refused put that its blocks have changed, redistribute, and put that step again. The second put raises. That only worked if every rank's shape had changed, which no rank can know. Its test now demands the error.
