# 4107: Saved in the next leg without a state

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After a `redistribute` the recorder says "Saved the states after step 9" while the analysis, a few steps behind, has only reached step 1. It needs only an alert in a job of its own, as the manual advises. `tailrace stop` on that message, and the restart at 10 gives 11 for 55, with the rows of 8 accepted steps `missed`. The recorder looks only at the present leg's jobs, and that leg has none yet (recording/keeper.py:318, :374), and `without_state_for` names only analyses that have passed the step (protocol/state/snapshots.py:297).

## Fix

None has landed.

## Test

`tests/known/cases/operator/saved_in_the_next_leg_without_a_state.py`, as an expected failure.
