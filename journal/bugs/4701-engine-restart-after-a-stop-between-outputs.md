# 4701: A restart after a stop between outputs loses steps

State: fixed. Harm: lost. Found by the tester `physicist`, a model.

## How it showed

The usual chain of WarpX batch jobs loses accepted steps from every state, at each link. A run that stops between two outputs (`max_step = 95`, or a time-limit signal) writes a last output and a checkpoint there. After the restart from it, the sum over outputs 0 to 130 is 610 for 910: all steps since the last regular checkpoint (60 to 90) are left out, and only the first `reason` says so. In a real chain of three jobs that were stopped by SIGUSR1 (at 2299, 4740 and 7462, with no regular checkpoint between), the second and third both went back to the state after step 0: 47 of 76 steps were missing. Iteration 95 is rounded up to step 10, and the restart's iteration 100 is step 10 again, so the state that was saved at the close is one step too late. The tester `outside` found it too.

## Cause

The last output, at 95, became step 10, and so did the restart's first, at 100. No state after step 9 had been kept.

## Fix

The step before an irregular output is marked as a checkpoint, and the restart replaces that output. See [the design](../engine-steps.md).

## Test

`test_each_regular_output_counts_once` in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

With a file for each step, the last irregular output is published only as the program exits.
