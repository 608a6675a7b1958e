# 116: Steps are accepted for a job that has been cancelled

State: partly fixed, and no fix is possible for the rest. Harm: wrong. Found by the record tester.

## How it showed

A slow job skipped steps beside an alert of a higher priority. The alert was cancelled, and only then did the rank put its next steps.
They were `accepted`, although they sent nothing and the slow job skipped them.

## Cause

Steps are admitted some way ahead of the simulation, and these had been admitted for the alert alone. A verdict was final, so the cancel left them admitted with nobody to get them.

## Fix

The scheduler recalls each future step that some analysis asks for and none gets (`scheduler/flow/recalls.py`). It cannot simply strike the step out, because a rank may have put it
a moment ago, and all ranks must get one verdict. So the step goes back on offer. A rank that had put it as admitted says so, and it is admitted again. Every other rank
releases it, and it is skipped once all have. A mere offer is withdrawn at once. [1042](1042-recalled-steps-not-offered-again.md) says when it is offered again.

A solver that holds the GIL reads nothing between puts, so its first step after the cancel was still `accepted`. Such a `put` already read its messages first if it had not voted.
It now does so too if the step is withheld from some pipeline, since only such a step can be recalled (`Rank.needs_news`).

**What cannot be fixed.** A rank that the recall does not reach, because it is cut off or its worker is lost, has seen just what it would have seen without a cancel. `put` may not wait for the network, so the rank puts the step as admitted,
and may hear `accepted` from its holders. All ranks must get that one verdict, and the slow job has no room for the step. A rank that leaves during the recall cannot say whether it did the same. `cancel` returns the last step of which this can be true.

## Test

`tests/simulated/jobs/test_cancelling.py`.

On real processes, a solver that held the GIL had one step accepted for nobody in 3 runs of 3 before the second fix, and in none of 3 after it.
`test_a_step_that_one_rank_has_put_unseen_stays_accepted_on_all` has the rank that does not hear, and `test_no_step_is_accepted_for_its_sake_by_a_rank_that_is_cut_off_during_the_cancel` is expected to fail. The scheduler's crash during `cancel` was not checked again on real processes.

## Cost

A new field in the schedule, a rank's status and the progress report. Each is empty except after a cancel. A step that is put during its recall is `pending` until every rank has answered.
While a lower priority skips steps, a solver that holds the GIL gives the background thread one more turn in each `put`. For 8 MB on a busy machine, three median stalls were 1.4 to 7.9 ms with that, and 1.2 to 6.9 ms without.

## What did not work

Three simpler rules were rejected before they were written. A rank cannot decide alone by its new contract, because another may have put the step under the old one.
Giving the step to the slow job overfills the memory that it was refused for. Reusing the yes votes for the release fails because a vote from before the recall may still be on its way.
