# 6323: An output before `FirstOutput` counts as regular

State: fixed. Harm: wrong. Found by the tester of launches, before any release had it.

## How it showed

A code counted its outputs from each restart, and wrote the checkpoint's output again: 0, 10, 20, 22, then 22, 32, 42, 52, 53, then 53, 63, 73. Each run had its own `FirstOutput`, as the manual asks.
The sum over the steps was 219, and its reason said that it lacked steps 3 to 5. Release 0.7.0 gives 314, and so did this code without the repeated outputs. No value of `FirstOutput` helped.

Also, a code whose outputs begin at 35 stopped at 25, and that output stayed in its sum with no reason. Release 0.7.0 does that too.

## Cause

`FirstOutput` named only the beat, so 53 was regular in the third run. It got step 6, as 52 had. That made the restart a rollback to a step that had no checkpoint.

## Fix

No output before `FirstOutput` is regular, except at iteration 0. That is also what the parameter's name says.

## Test

The stories "new beats that repeat their stops" and "a stop an interval before the first output" in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

`FirstOutput` must be the first output's iteration, and not any later one on its beat.
