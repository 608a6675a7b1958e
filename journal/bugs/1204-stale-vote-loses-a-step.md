# 1204: A cancel makes another job lose accepted steps

State: fixed. Harm: lost. Found by the record tester. The fixes of [116](116-accepted-after-cancel.md) and [1042](1042-recalled-steps-not-offered-again.md) caused it, so no release has it.

## How it showed

With no fault, a slow job skipped steps while an alert of a higher priority was submitted and cancelled again and again. Steps that every rank had `accepted` were `lost` for the slow job: 67 of 2,501 at 10 ms a step, and 12 of 132 with a solver that held the GIL. The ranks' verdicts could differ too.

## Cause

A vote names only its step. The cancel took back an offer that had left the slow job out, and the scheduler offered the same step again, now to that job. The ranks' votes for the first offer were still at their workers, or on their way, and admitted the second. The ranks then sent pieces without the slow job's part, or had no buffer at all.

## Fix

No step is offered a second time until every rank and worker has heard that its first offer is gone. The schedule lists such steps as `withdrawn`, with the version that first did so. Each rank repeats that version in its status, and the workers report the least. Messages keep their order, so every later vote is for the new offer.
The rule covers each way in which a future offer can go: a withdrawn offer, a released recall, and a vote that a new scheduler's offer has made void.

Four runs of the case, with 128 cancels and 5,155 accepted steps, lost none and had no differing verdict.

## Test

`test_a_step_that_is_offered_again_after_a_cancel_is_not_lost` and `test_no_step_is_lost_while_alerts_come_and_go_above_a_slow_job` in `tests/simulated/jobs/test_cancelling.py`. Without the fix the first fails, and so do 10 of 16 seeds of the second. With it all 16 pass, and the suite keeps four.

## Cost

Two numbers in each schedule, status and progress report, and one more report from each rank after a withdrawal. The step waits that round trip for its new offer, which is a whole step if the solver holds the GIL.

## What did not work

Three other rules were rejected on paper. Having a vote name the pipelines that it leaves out misses the rank that has dropped its buffer meanwhile. Sending mere offers through the recall would admit them if a rank left just then. Having ranks name the steps that they have forgotten fails when one step is withdrawn twice in a round trip.
