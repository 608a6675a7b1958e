# 4807: Replay and evaluate differ on durations

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

On a time axis of durations, as xarray saves them, `evaluate` counts seconds and `replay` the stored integers: a derivative of 0.003 for 3 (`decode_timedelta=False`, datasets/files.py:48,85).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_and_evaluate_differ_on_durations.py`, as an expected failure.
