# 4701: Engine restart after a stop between outputs

State: open. Harm: lost. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The usual chain of WarpX batch jobs loses accepted steps from every state, at each link. A run that stops between two outputs (`max_step = 95`, or a time-limit signal) writes a last output and a checkpoint there. After the restart from it, the sum over outputs 0 to 130 is 610 for 910: all steps since the last regular checkpoint (60 to 90) are left out, and only the first `reason` says so. In a real chain of three jobs that were stopped by SIGUSR1 (at 2299, 4740 and 7462, with no regular checkpoint between), the second and third both went back to the state after step 0: 47 of 76 steps were missing. Iteration 95 is rounded up to step 10, and the restart's iteration 100 is step 10 again, so the state that was saved at the close is one step too late (native/engine/settings.py:77, :86, feed.py:88). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_restart_after_a_stop_between_outputs.py`, as an expected failure.
