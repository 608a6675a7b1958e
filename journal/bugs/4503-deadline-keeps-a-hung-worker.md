# 4503: A deadline keeps a hung worker at work

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

With `deadline=5` and one of three machines hanging, 14 accepted steps failed in 75 s, and nobody was relieved.

## Cause

A hang was timed for each executor, and the deadline killed each before it counted as hung.

## Fix

The task driver times a series of overruns, which ends with a finished step, and that counts as a hang. In the case, results were `ok` again after 18 s, with 2 failed steps.

That still failed the steps that overran first. So a worker now holds such a step back, and asks the scheduler (`scheduler/overruns.py`).
If no other machine has overrun within a second, that machine is relieved for 30 s, and the step is tried elsewhere. Otherwise it fails.
It also fails if another machine is relieved already, or if the others lack the memory. A pipeline whose step overruns in its new place too gets no such try for 30 minutes, and only the series of overruns then relieves a worker.

## Test

`tests/unit/worker/test_pipeline.py` and `test_step_timer.py`, and `tests/simulated/jobs/test_deadlines.py`.

## Cost

An analysis that overruns by its own fault, on one machine's ranks, fails that step after twice its deadline and a second. It also takes that machine from all jobs for 30 s, once in 30 minutes.
A machine that stays sick delays one step by the deadline at each return.

## What did not work

A probation that grows with each overrun was not built. With a deadline close to a step's usual time, chance alone would keep a machine out for half an hour.
