# What does an average do when the time goes back?

## The problem

Up to 0.7.0, one step whose time went back was a *stray*, and two in a row began a new clock. Between the two, the analysis held a second, *tentative* state.
That guess was wrong for a new clock that passed the old one with its second step ([220](bugs/220-clock-goes-back.md), [4213](bugs/4213-average-mixes-two-clocks.md)).
The tentative state then needed a rule at every border, and had its own bugs: 1977, 5321, 5801 and 5805.

## Options

The values are 100, 100, 1, 1, 1 at the times 3, 4, 0, 10, 20.

| Rule | Results | Verdict |
|---|---|---|
| Guess by the next step, as 0.7.0 did | 100, 100, `failed`, 57.6, 24.3 | The last two mix both clocks, if a new one began. |
| Drop every step that is behind, as stream processors drop late events | The same | Not built. After a reset to 0 it would also drop every step until the old time is passed. |
| **A time that goes back begins a new average** | 100, 100, 1, 1, 1, with `since=2` | Chosen. Each value is the true average from its `since`, whichever the simulation meant. |

The cost is that one mistaken time resets the average. The result before it and the earlier checkpoints still hold the old one.
Every small average reserves one version of its state less.

## What the prototype missed

The prototype changed one function. Three things turned up when we tried the rule beside other features.

1. **The step that goes back may fail.** In `time_average(derivative(x))` it always does. With the times 1, 2, 3, 0, 10, 20, the next step that makes a state is past the old clock, and would have been added to the old average.
   So the state's coverage notes such a step (`Coverage.went_back`), and that is saved with the state. The same note serves a state of format 1, which has no time and finds out only as the step runs.
2. **A carried lag was reset with the average, and a leased one was not.** Which kind a lag is depends on its size. So `time_average(x - x.lag(1))` would have been `warmup` at that step for a small field only.
   Now only the averages' own slots are left out. That costs the average of a small derivative one more step, since a carried lag fills up again after a failed step.
3. **A peek did not follow the clock.** It started from the lender's old state, so it could only fail at such a step. It now leaves out the same slots as its lender.

## What stays

- Within a run, every put's time now counts ([8013](bugs/8013-a-clock-goes-back-in-skipped-steps.md)). Across a restart it counts too, unless the old run was killed before it could tell.
- A scan that takes in an average goes on. `since` is then that of the average, and the `reason` of the first value says that the other scans go on.
- `derivative` still refuses a slope against a time that may have been a stray (874, 1725). That needs no state, and costs one step.
- A tentative state that 0.7.0 saved is skipped as the list is read, and its folder stays. The state beside it goes on, and its next value names the step that was left out.
  The sample is `tests/unit/samples/tentative-states-6`.
