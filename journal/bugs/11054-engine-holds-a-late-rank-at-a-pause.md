# 11054: After a pause, the engine holds a late rank for all of `FirstWait`

State: fixed. Harm: promise. Found by the tester of clients, a model.

## How it showed

Two ranks that never waited for each other took 0.1 s and 0.5 s for an output, beside an instant analysis. After a pause in the outputs, the late rank stood for all of `FirstWait`, and nothing more was analysed. No release had this bug: it came with the fixes of [8607](8607-engine-stalls-for-a-slow-analysis.md) and [9601](9601-engine-skips-the-outputs-after-a-pause.md).

## Cause

Each rank decides for itself whether the analyses have kept up, and so whether it waits for the new leg. There were two mistakes.

1. The early rank took the steps that the late one had yet to put for a backlog. So it skipped, and ran on to a further pause or to its exit.
2. The late rank found everything analysed, and waited for a leg that the early one had left. Nothing told it so.

## Fix

1. The schedule says how far all ranks have come. At a pause, a rank whose last step was not skipped first waits for the others, for at most `FirstWait`. Only then do the analyses get their `PutTimeout`.
2. The scheduler tells the ranks that wait for a leg if another rank has gone past it, or has left. That ends their wait.

The first part brings the results back. The second is still needed, because the ranks can disagree: a real backlog may end between their two questions. Both apply only to runs of the engine, so no message of any other run moves.

## Tests

`test_the_steps_that_a_late_rank_has_yet_to_put_are_no_backlog` and `test_a_late_rank_does_not_wait_for_a_leg_that_another_has_left` in `tests/cluster/engine/test_engine_waits.py`. Without the fix the first gets no result after the pause, and both cases of the second stand for 60 s.

The tester's script now has all seven outputs analysed, and the script of [11052](11052-engine-holds-the-code-at-a-second-pause.md) still passes. So did single runs with two pauses, a long tail, and a drift of 8 s.

## Cost

An early rank waits at a pause for the late ones, as in 0.8.0, now even if the analysis then turns out to be behind. If they come only at the end of `FirstWait`, the leg has that time again.

The slowest rank waits a little longer too, until the cluster knows that it has come. These are the seconds for which a pause held two equal ranks beside an analysis of 3 s a step, on a busy machine:

| Version | Runs | Seconds |
|---|---|---|
| Before | 7 | 0.20 |
| The slowest rank's progress goes with the next heartbeat | 3 | 0.21, 0.22 and 0.88 |
| It goes at once, as it does now | 8 | 0.21 to 0.30 |

So in a run of the engine, a worker may send one more progress report for a step. Its effect on a large run was not measured.

## What did not work

My first version was the table's second row. I had assumed that the slowest rank's step goes with each report that matters, but nothing else waits for it.

Two designs were rejected on paper. Excusing the steps that not all ranks have put, with no wait, fails for equal ranks: the schedule is a moment old, so each would take its own last step for another's, and 8607 would return. Letting the scheduler decide for all ranks once the leg has formed would hold every rank for that long beside a slow analysis.
