# 116: Steps are accepted for a job that has been cancelled

State: partly fixed. Harm: wrong. Found by the record tester.

## How it showed

A slow job skipped steps beside an alert of a higher priority. The alert was cancelled, and only then did the rank put its next steps.
They were `accepted`, although they sent nothing and the slow job skipped them.

## Cause

Steps are admitted some way ahead of the simulation, and these had been admitted for the alert alone. A verdict was final, so the cancel left them admitted with nobody to get them.

## Fix

The scheduler recalls each future step that some analysis asks for and none gets (`scheduler/flow/recalls.py`). It cannot simply strike the step out, because a rank may have put it
a moment ago, and all ranks must get one verdict. So the step goes back on offer. A rank that had put it as admitted says so, and it is admitted again. Every other rank
releases it, and it is skipped once all have. A mere offer is withdrawn at once. [1042](1042-recalled-steps-not-offered-again.md) says when it is offered again.

A step is therefore still `accepted` if one rank put it before it had heard of the cancel. For a solver that holds the GIL that can be the first step after `cancel` has returned, as its rank reads nothing between puts.
The same goes for steps that are under recall just as a rank leaves or a worker is lost. `cancel` returns the last step of which that can be true.

## Test

`tests/simulated/jobs/test_cancelling.py`.

For what remains, `test_no_step_is_accepted_for_its_sake_after_cancel_if_the_solver_holds_the_gil` in `tests/simulated/jobs/test_cancelling.py` is expected to fail.
It has the solver that holds the GIL. The scheduler's crash during `cancel` has no test of this kind, and was not checked again.

## Cost

A new field in the schedule, a rank's status and the progress report. Each is empty except after a cancel. A step that is put during its recall is `pending` until every rank has answered.

## What did not work

Three simpler rules were rejected before they were written. A rank cannot decide alone by its new contract, because another may have put the step under the old one.
Giving the step to the slow job overfills the memory that it was refused for. Reusing the yes votes for the release fails because a vote from before the recall may still be on its way.
