# 5424: A refused put just before the clock first repeats still mixes every later step

State: open. Harm: wrong. Found by the tester `steps`, a model.

## How it showed

Two ranks put steps at the times 0, 1, 2, 2, 3, 4, 5. Rank 1's first put at time 2 is refused, and it goes on. Every later result is `ok`, and joins two different steps: `[2, 3]`, `[3, 4]`, `[4, 5]`, `[5, 6]`. The run ends `closed`.
The same happens with 0, 0, 1, 2, as from a code that puts its initial state and then its step 0.
The simulation does not follow the advice to give each step its own time. But api.md says that the run is aborted if the times around a refused put repeat (B2, G2). The entry of 5148 leaves open only one mixed step under a constant clock.
It repeated in 3 of 3 runs. In the control the second put at time 2 is refused, and the run is aborted with no wrong value.

## Cause

`Refusals` takes the next put for another try, since no two steps have shared a time yet. The rank alone cannot know better, and no later put of its own shows the mistake.
From the step after it, though, the ranks give different times for one step number, and nothing compares them.

## Fix

None has been built. The manual no longer says that every repeated time is caught.

## Test

`tests/known/cases/clients/refused_put_at_a_repeated_time_mixes_steps.py`, as an expected failure.

## What did not work

Two ways were weighed on paper only. Refusing every second try on several ranks closes the gap, but ends a documented use for the sake of a clock that the manual advises against.

Comparing the ranks' times is left to try. Only rank 0's time travels now. A rank that has tried again could send its own with each later tile, and a worker could hold the tile until rank 0's timestamp agrees.
If rank 0 is the one in doubt, all other ranks must send theirs, and they do not know. Ranks may also give different times today, so only those that agreed before can be compared.
