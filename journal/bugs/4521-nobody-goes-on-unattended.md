# 4521: Nobody goes on unattended

State: open. Harm: stops. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After ONE cut into halves between runs, a simulation that reaches two healthy machines, but not the scheduler's half, gets no step accepted in 45 s. With `most`, nobody leads once the scheduler's machine and two more of four are silent (scheduler/leadership/sides.py:27).

## Fix

None has landed.

## Test

`tests/known/cases/leads/nobody_goes_on_unattended.py`, as an expected failure.
