# 10400: A replacement ousts a job that has yet to start in its run

State: fixed. Harm: promise. Found by [the generator](../one-generator.md), with seed 810149.

## How it showed

A restart had put two steps before its recipe was compiled, and the analyst then submitted a replacement. The ranks waited for their analyses, and yet the next 15 steps were `skipped` for that recipe alone.
Its values named those steps as a gap, and its lag warmed up again, although a skipped step leaves a lag as it is. The judge noticed only the lag.

## Cause

The old version owed the run every step, so the ranks waited for it. The replacement came after the first put, so it owed none. Its program took the place of the old one, which was still loading, and the ranks then had nobody to wait for.
A replacement already waited for the old version's start in a later leg, but not in a run's first leg.

## Fix

`verdicts._why_wait` has a replacement that has joined a run wait for the start of a version that owes that run its steps. It then takes over as in the middle of any run.

## Test

`test_a_replacement_that_comes_before_the_old_job_has_started_in_a_run_costs_it_no_step` in `tests/simulated/jobs/test_replacing.py`.

## Cost

Such a replacement begins a few steps later. If the old version never gets ready, it waits until the ranks stop waiting too, which is 30 s after the run's start.

## Wrong guesses

The seed's many faults and its mistyped recipe had nothing to do with it.
