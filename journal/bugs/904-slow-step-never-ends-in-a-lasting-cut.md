# 904: A slow step never ends while a cut lasts

State: fixed. Harm: stops. Found by the core tester.

## How it showed

Two of three machines could not reach each other, for good. An accepted step of 50 tasks of 1 s was never published.

## Cause

The benched worker was tried again every 45 s at most. Each try begins two epochs, and an epoch starts unfinished steps again.

## Fix

A term may be as long as the oldest unfinished step has been in work (`scheduler/membership/backlog_age.py`). So terms go on growing until one is long enough for the step, and then fall back to 45 s.
The same holds for ranks' detours, and for workers that cannot load a job.

## Test

`test_the_tries_of_a_benched_worker_grow_so_rare_that_a_step_of_any_length_can_end` in `tests/simulated/recovery/test_benching.py`.

## Cost

The step still takes a few times its own length: 145 s in the case. While an analysis hangs, a benched worker may return as long after a cut has healed as the hang had lasted, unless one machine serves alone.

## What did not work

Trying no worker until every step has finished was rejected on paper: a hung analysis would keep it benched for good. A probe does not show every kind of trouble, so it cannot replace the tries.
A first test gave the simulated tasks 60 s each, and passed on the old code too, so the test now checks the time between tries.
