# Agreeing on a skip in advance

## Problem

Under overload all ranks must skip the same steps, yet `put` may not wait for another rank.

## Options

| Option | Why not |
|---|---|
| A collective inside `put`, as in ADIOS2 SST | It waits for the slowest rank, with no bound. |
| Decide afterwards, from what arrived | `accepted` could not be said until every rank had put, and a skipped step would still be copied and sent. |
| The scheduler admits future steps by itself | It cannot know that no rank has already passed the step, least of all after an outage. |
| Offers, votes and verdicts, ahead of time | Chosen. |

## Contracts are not voted on

This held up to 0.6.0. [offers.md](offers.md) tells what replaced it.

The first design tied each offer to a contract version. Then a job could start only after all the steps already offered:
8 of them, which is 40 s at Halden's pace. Instead each piece lists its own parts, a rank takes a contract up as soon as
it hears of it, and the job starts at the furthest step that any rank had reached by then. One tally carries both facts.
With 4,096 ranks a job ran 3.1 s after `submit`, compiling included. A few ranks may send the new elements one step before
the job uses them.

We missed at first that a promised step can then grow. A tiny job had 32 steps parked, a large one arrived, and a rank
with a budget of 100 MB allocated 768 MB. Now a job starts after those promised steps that would not fit, and a slow
simulation is offered only 8 steps ahead, so that this wait stays short.

## How far ahead

| Rule | Result on shape S |
|---|---|
| Lead by the measured rate times a margin that grows with each late offer | 33 to 39 steps a second without a skip. After an overload the margin stayed high, so even 35 a second skipped steps 3 to 22. |
| The same, but an unbroken row of offers is simply extended | 57 a second, where the workers' cores are full. |

We took the low ceiling for a lack of CPU, and profiled the workers first. They were half idle. The skips were gaps that
the lead itself left in a healthy row, and offers parked far ahead that counted against the near ones.

The last check before release found the lead's other weakness. After a scheduler pause the tallies came in a burst, the rate
read 750 steps a second for a true 9, and offers 750 steps ahead pinned the ranks' buffers: no step was accepted for up to
30 s. The lead's rate is now capped at twice that of the last few seconds, and the margin fades with time. Under random faults
late offers fell from 20% of the steps to 4%.

## How far behind

Credits were first limited by memory alone, up to 64. An analysis at 30% of the simulation's speed then ran 20 s late at
0.1 s steps, which would have been 18 minutes at 5 s steps. The backlog is now also limited to about 30 s.
[credit.md](credit.md) tells how priorities share the credits, and what becomes of an analysis that hangs.

Every rarer time stride keeps one credit back from the denser ones. Otherwise a periodic pattern of skips could hit all of
an every-tenth-step analysis' steps.
