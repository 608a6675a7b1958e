# 116: Steps are accepted for a job that has been cancelled

State: open. Harm: promise. Found by the record tester.

## How it showed

A slow job skipped steps beside an alert of a higher priority. The alert was cancelled, and only then did the rank put its next steps.
They were `accepted`, although they sent nothing and the slow job skipped them.

## Cause

Steps are admitted some way ahead of the simulation, and these had been admitted for the alert alone. A verdict was final, so the cancel left them admitted with nobody to get them.

## The changed promise

This was not fixed. Promise 3 now says that a step is `accepted` only if it was *offered* to an analysis, and that a later cancel does not take that offer back.
So steps that were promised for a cancelled job alone are `accepted`, up to the one that `cancel` returns. A job that finds room meanwhile is still [offered](../offers.md) them.
`tests/simulated/jobs/test_cancelling.py` tests that. The brief still says that an accepted chunk is used, so `test_every_step_that_is_accepted_after_a_cancel_is_used_by_somebody` there is an expected failure.
No further fix was tried after 0.8.0. The rest of this entry tells of the recalls of 0.6.0, which are gone with the tests that it names.

## The partial fix of 0.6.0

The scheduler recalls each future step that some analysis asks for and none gets (`scheduler/flow/recalls.py`). It cannot simply strike the step out, because a rank may have put it
a moment ago, and all ranks must get one verdict. So the step goes back on offer. A rank that had put it as admitted says so, and it is admitted again. Every other rank
releases it, and it is skipped once all have. A mere offer is withdrawn at once. [1042](1042-recalled-steps-not-offered-again.md) says when it is offered again.

A solver that holds the GIL reads nothing between puts, so its first step after the cancel was still `accepted`. Such a `put` already read its messages first if it had not voted.
It now does so too if the step is withheld from some pipeline, since only such a step can be recalled (`Rank.needs_news`).

**What remains.** A rank that the recall does not reach, because it is cut off or its worker is lost, puts the step as admitted. It says so once it is back, and all ranks get `accepted`.
In the simulator, a cut of 4 s had 20 steps accepted for nobody. `cancel` returns the last step of which this can be true.

A rank that leaves or dies during the recall cannot say whether it was told `accepted`, so for that rank no fix exists. For one that returns a fix can exist, since it hears `accepted` only from a worker, and `put` has only said `pending`.
The attempt is told below.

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

A prototype had a rank release a recalled step that it had put, if the step was still `pending` and no second copy had been asked for. With cuts of 0.2 to 4 s, no step was then accepted for nobody, unless the rank waited for each verdict.
But it caused a worse bug. The scheduler may recall a step that the cancelled job has just published, and the ranks were then not told `accepted`. That showed in 5 of 12 seeds, and in none without the prototype.

A whole fix needs three changes to how verdicts are reached, and was not built:

- A recall must be decided only once the cancelled job has stopped, and must keep the steps that it has published.
- A second copy must no longer prove to a new scheduler that a recalled step was admitted. A rank that waits could then release its steps too.
- In a new epoch, a rank must vouch only for the recalled steps that it was told are `accepted`.
