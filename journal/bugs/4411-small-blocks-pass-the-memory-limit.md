# 4411: Small blocks pass the memory limit

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With 4,096 blocks of 8 x 8 on each of two ranks, a job with a lag of 100 is taken on and then keeps workers of 400 MB at 623 MB for good, so a control group would kill both holders. The same cells in one block take 315 MB. Each held tile has about 400 bytes of Python objects for each block (protocol/wire/messages/copies.py:75), and the plan prices only the elements (scheduler/placement/demand.py:286-287). Several blocks on a rank are new since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/stress/small_blocks_pass_the_memory_limit.py`, as an expected failure.
