# 4528: With no scheduler, close leaves steps undelivered

State: open. Harm: stops. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With a dead scheduler and no stand-in, `close` leaves steps undelivered at 3 of 10 moments of the story at tests/simulated/jobs/test_memory.py:332, which waits for a moment that passes (journal/changed-fault-tests.md:199). Four tries on real processes did not show it. From reading.

## Fix

None has landed.

## Test

`test_close_leaves_no_step_undelivered_though_the_scheduler_died_during_a_vote` in `tests/simulated/recovery/test_stories.py`, as an expected failure.
It kills the scheduler as an offer reaches a rank, so that step never gets its verdict. It passes if another scheduler is started.

## Why it stays

A rank that has voted yes cannot tell a scheduler that died before it decided from one that has admitted the step, or declined it, and is only cut off. So `undelivered` is the one true answer, and the step was never `accepted`.
Having the relay tree's root decide was considered, and not built. It has all the votes, but a scheduler that still runs declines an offer once a rank leaves, and the two verdicts could differ.
Fencing that scheduler off takes the log, which is what a stand-in does. The bug therefore needs workers that cannot write beside the contact file, or the loss of all stand-ins, for which see [4521](4521-nobody-goes-on-unattended.md).

`tests/model/test_verdicts.py` shows that a rank and its primary see the same whichever verdict another rank has had.

## Another way to it

At `8d3913c7`, seed 1102000 of the generator with `--on faults outages kills restarts maintenance` walls the scheduler and its rack off for 50 s, on a cluster without stand-ins.
Rank 0 closes meanwhile, and its primary is behind the wall. After 30 s it names two steps as undelivered, and those are later `lost`. That rank never had them `accepted`.
The seed passes with `stand-ins` on. The generator's judge has no excuse for this, and we added none.
