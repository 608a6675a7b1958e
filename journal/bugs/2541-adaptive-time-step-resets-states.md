# 2541: An adaptive time step made a restart lose its states

State: fixed. Harm: lost. Found by a tester on real processes, before any release had it.

## How it showed

A run's time step grew by 30% a step for 100 steps. In another it had risen from 0.001 to 1 two steps before the checkpoint. Each restart went on in the same way,
and was taken for another simulation. Every analysis started afresh, and the earlier rows were hidden, in memory and under `--keep`.

## Cause

A restart's first time may lie up to 20 time steps ahead. But a run noted only its first time, its last, and those of two checkpoints. So the "time step" was a mean over the whole stretch between two of those.

## Fix

`Clock` also keeps the time just before each checkpoint's and before the last. Each pair gives the true time step there.
That alone let one stray time in a pair pass for a clock that runs backwards, which contradicts nothing. An existing test caught it, and such a time is now left out.

Allowing any leap shorter than the time simulated so far would have needed no new data. It was rejected on paper, since a long run would then take up the state of almost any other simulation.
A restart that itself raises the time step more than twentyfold still starts afresh, as the manual says. `--adopt` brought back both the states and the rows there.
Only the restart's second time could tell that case from a leap, and the first step would have to wait for it.

## Test

`test_an_adaptive_time_step_is_judged_by_its_length_at_the_checkpoint` in `tests/unit/campaign/test_lineage.py`.
