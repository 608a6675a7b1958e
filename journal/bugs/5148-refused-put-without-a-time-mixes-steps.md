# 5148: A rank that goes on after a refused put still mixes steps if no time is given

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

[A put states its step](../stated-steps.md) ends what remained, and supersedes the fix below.

## How it showed

Two ranks call `put(arrays)` with the default `time`. Rank 1's put of step 1 is refused, and it goes on. Steps 1 to 3 are `ok` with [1, 2], [2, 3] and [3, 4]. This is the wrong answer of 4706. Its entry and api.md admit the rule, but the entry says fixed, and the README lists nothing. It showed in every run, and the control passes.

## Cause

`Refusals.move_on` has only the time to tell a second try from the next step.

## Fix

A rank that tries again and one that goes on do make the same calls, so the rank no longer guesses. It knows two patterns. The same time is another try, if the rank's steps have never shared a time.
A time beyond the refused one is the next step, if the refused time lay beyond the step before. Anything else is in doubt: no time, a time that is no number, a constant clock, or one that turns back.
The rank then aborts the run with the reason, and all its later puts raise. The abort keeps the other ranks and the analysts from waiting for a rank that ignores the status.

Three relatives were wrong in the same way, by reading: a C rank that always passes 0, a refused step that repeats the time before it, and a rollback just after a refused step.

Still open: a rank with a constant clock whose very first put is refused, and which goes on. Its second put looks like the second try that the manual documents, so that one step is mixed.
Its next put shows that the clock stands still, and aborts the run. [5424](5424-refused-put-at-a-repeated-time-mixes-steps.md) is a relative that only the other ranks can show. There too, one step joins two puts of the same time before the run is aborted.

## Test

[A put now states its step](../stated-steps.md) after a refused one.
`test_a_rank_that_ignores_a_refusal_and_states_no_step_ends_the_run` and `test_no_time_stands_in_for_the_step` in `tests/cluster/bridge/test_refused_puts.py`.

Up to 0.7.0: `test_a_rank_that_ignores_a_refusal_and_gives_no_time_ends_the_run` and the tests after it in `tests/cluster/bridge/test_refused_puts.py`.
The tester's case demanded the values of the later steps, which only a guess could give. It got step 0, and no wrong step. The lead agreed, so the case now shows the gap that is left, as an expected failure.

## Cost

In a run of several ranks, a second try without a time now aborts the run. So does a mistake that all ranks make alike and ignore, though they stay in step: a rank cannot know that of the others.
`beam.c` made its deliberate mistakes with the time 0, which is one of the doubtful patterns. It now makes them with the step's time.

## What did not work

These were rejected on paper. Comparing the arrays or the line of the two calls is a guess. Comparing the ranks' counts of refusals in the cluster would spare a mistake that all ranks share, but cannot tell a second try on one rank from its next step.
Withholding a second try at the very first step would close the last gap, but would lose that step in plain, documented use.

That was later built, on top of the fix of 5424: the second try itself waited until all ranks had put the next step. Ranks that wait for each receipt then never got one, and the test of them hung until it was stopped after 200 s.
No fix is left. Until the other ranks put again, every call of every rank is that of a documented second try, whose receipt must come.
