# 4503: A deadline keeps a hung worker at work

State: partly fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

With `deadline=5` and one of three machines hanging, 14 accepted steps failed in 75 s, and nobody was relieved.

## Cause

A hang was timed for each executor, and the deadline killed each before it counted as hung.

## Fix

The task driver times a series of overruns, which ends with a finished step, and that counts as a hang. In the case, results were `ok` again after 18 s, with 2 failed steps.

The steps that overrun before the worker is relieved still fail, and are not tried elsewhere. There was no time to try that.

## Test

`tests/unit/worker/test_pipeline.py` and `test_step_timer.py`.

## Cost

None measured.
