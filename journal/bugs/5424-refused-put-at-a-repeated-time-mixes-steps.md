# 5424: A refused put just before the clock first repeats still mixes every later step

State: fixed. Harm: wrong. Found by the tester `steps`, a model.

The code and the test below are deleted, since times no longer number the steps: see [A put states its step](../stated-steps.md).

## How it showed

Two ranks put steps at the times 0, 1, 2, 2, 3, 4, 5. Rank 1's first put at time 2 is refused, and it goes on. Every later result is `ok`, and joins two different steps: `[2, 3]`, `[3, 4]`, `[4, 5]`, `[5, 6]`. The run ends `closed`.
The same happens with 0, 0, 1, 2, as from a code that puts its initial state and then its step 0.
The simulation does not follow the advice to give each step its own time. But api.md says that the run is aborted if the times around a refused put repeat (B2, G2). The entry of 5148 leaves open only one mixed step under a constant clock.
It repeated in 3 of 3 runs. In the control the second put at time 2 is refused, and the run is aborted with no wrong value.

## Cause

`Refusals` takes the next put for another try, since no two steps have shared a time yet. The rank alone cannot know better, and no later put of its own shows the mistake.
From the step after it, though, the ranks give different times for one step number, and nothing compares them.

## Fix

The mistake has a sign that the *other* ranks see alone: their clock first stands still at the very step that this rank has tried twice. So each rank reports the step of its first repeat, and no time has to travel.
A rank that has tried again withholds its later steps until the schedule says that all ranks have put the next one (`bridge/second_tries.py`). If one of them repeated the time there, it drops those steps and aborts the run, with the reason of 5148.

The one step that joins two puts of the same time is what is left of [5148](5148-refused-put-without-a-time-mixes-steps.md), and stays open there.

## Test

[A put now states its step](../stated-steps.md) after a refused one.
`test_a_rank_that_ignores_a_refusal_and_states_no_step_ends_the_run` and `test_no_time_stands_in_for_the_step` in `tests/cluster/bridge/test_refused_puts.py`.

Up to 0.7.0: `test_a_rank_that_took_a_repeated_time_for_a_second_try_sends_no_later_step` in `tests/cluster/bridge/test_refused_puts.py`. The test after it guards ranks that try every step twice.

## Cost

Three messages have more fields. After a second try, a rank's next step is not accepted before the slowest rank has put it, nor while there is no scheduler. `put` itself does no more. A second try at a run's first step aborts it if the other ranks always give one time, against the manual's advice. The first form caused 5734.

## What else was tried or weighed

Refusing every second try on several ranks was rejected on paper: it ends a documented use for the sake of a clock that the manual advises against.

So was sending each rank's time with its tiles. Ranks may give different times today, so only those that agreed before could be compared, and skipped steps would break that history.
Aborting without withholding would leave the steps mixed that are admitted already. The report's `low` cannot say how far the ranks have come, since a withheld step that was skipped keeps it back for good.
