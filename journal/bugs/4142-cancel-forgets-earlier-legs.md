# 4142: Cancel forgets earlier legs

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`cancel()` returns None ("no step was sent") for a job that has had 10 steps, if the present leg has had none (scheduler/jobs/requests.py:173-176).

## Fix

None has landed.

## Test

`tests/known/cases/clients/cancel_forgets_earlier_legs.py`, as an expected failure.
