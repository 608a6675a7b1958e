# 5001: Lag takes the new static array

State: open. Harm: wrong. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. If a static array has other values after a `redistribute` or a restart (a mesh code renumbers its cells as it rebalances, and puts `volume` again as the manual says), `derivative(density * volume).sum()` of a constant mass is `ok` 84 for 0, with no `reason`, and a scan of it stays wrong for good.

**How it shows.** Every time, for dicts and recipes, at a redistribution and (argument `restart`) at `first_step=N`. With w going from 1 to 100, `(u*w).lag(1)` is 300 where the job itself published `u*w` = 3 one step before. `(u*w).sum().lag(1)` and `(u*w).window(2).max()` give the true old value, so the answer depends on the spelling. Nothing refuses the changed values, and simulations.md's list of what may not change does not name them. The control keeps the values. From LEADS.md (clients).

**Cause.** A lag over an expression is computed again from the earlier step's raw pieces (graph/ir/history.py:3-6, :199). Only those cross into the next leg or run as state; the static operand has no past and is taken from the new leg. No digest of static data is compared (scheduler/redistribution.py:21 checks declarations only).

Script: `5001_lag_takes_the_new_static_array.py [restart|control]`, with `core2_harness.py`.

## Fix

None has landed.

## Test

`tests/known/cases/core/lag_takes_the_new_static_array.py`, as an expected failure.
