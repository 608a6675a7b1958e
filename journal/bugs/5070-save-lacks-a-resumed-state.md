# 5070: A save silently lacks a resumed state whose directory has moved

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A sum of `u[::15]` resumed from `edge.state` at step 20. After step 29 the operator renamed that directory to `edge.state.old`, and called `job.save("edge.state")`. It returned with no warning and without that state, and the restart at 30 gave 30 for 45 (K10, K4). The workers had the state: if the run goes on to step 30, it gives 45. It repeats every time, and the control without the rename passes. It is a relative of 4306.

## Cause

A resumed state does not count as `held` until its analysis takes a step, so only its folder can supply it. `can_be_had` in client/saving.py takes an unlisted one of this directory for thinned out, and drops it. From another directory that has moved, `_copy` leaves it out with only a line in the log.

## Fix

None has landed.

## Test

`tests/known/cases/backup/save_lacks_a_resumed_state.py`, as an expected failure.
