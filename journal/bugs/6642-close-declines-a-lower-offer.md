# 6642: A close declines a lower job's offer that every rank had voted for

State: fixed. Harm: promise. Found by the fixer `jobs`, a model.

## How it showed

In the simulator, a lower recipe started late in a leg. The ranks waited for it, voted for its offer of step 10, put that step and closed. The step was `skipped` for it, as "the run is ending".
The alert above it had the step, so the ranks called it `accepted`. Nothing was lost, but `wait_for_analysis` had said that the job would get it.

## Cause

One worker's report with those votes was 0.28 s late. A rank that closes waits for its step's verdict, which the alert's offer had already given, and not for that of a later offer of the same step.
The scheduler then heard that a rank had left, which declines every open offer (`StepTable._is_declined`).

## Fix

A closing rank sends its end marker only once no step that it has put is still on offer. As for a step's first offer, it waits until it is `OVERDUE` at the most.

## Test

`test_a_lower_job_gets_the_last_step_that_was_waited_for_although_its_verdict_is_late` in `tests/simulated/jobs/test_borders.py`.

Its first form hid the votes for a second, and then relied on some other report to have them counted. In 3 of 14 seeds none came, so it failed once [9961](9961-a-stale-vacancy-replaces-a-sound-scheduler.md)'s fix had moved the random delays.
It now delivers the late report, and runs those three seeds and another. Three of the four fail without the fix.
