# 515: A hung or slow job holds the next run back

State: partly fixed. Harm: stops. Known in 0.5.0, and shown by the record tester. This entry also has the design for [516](516-peek-blocks-the-next-run.md).

## Since [the ledger](../ledger.md)

A recipe keeps its reservation, so its healthy analyses go on in the next run. A plain job waits for a slow job's loans, and is refused with the name of the job to cancel if a hung one holds its room. Promise 6 now says so.
See `tests/simulated/jobs/test_recipe_memory.py`, and `test_the_next_runs_job_is_told_to_cancel_a_hung_one_that_holds_the_least_memory` in `tests/simulated/jobs/test_memory.py`.
The tester's case still demands a start, and so fails, on `b4ebbfcf` too. The refusal is not confined to the least memory: see [the old cases](../testers/old-cases.md).

A changed promise is no fix, so `test_the_next_runs_job_starts_beside_a_hung_one_on_the_least_memory` in `test_memory.py` is an expected failure. No further fix was tried after 0.8.0.

The sections below tell how things stood before that. Some of the tests that they name have gone since.

## How it showed

A job of a low priority that took 8 s a step made the next run wait for 75 s. On lean memory, a hung job got the next run's job refused, though that had a higher priority. A recipe was then refused for the whole run.

## Cause

A run made way only once every unfinished pipeline was stuck in a task. And what the draining jobs held counted against a new job as if it were there for good.

## Fix

- **A run makes way as soon as its ranks have left,** and whatever is unfinished drains beside the next.
- **A job is admitted as if the draining jobs were gone.** It is offered steps only as far as there really is room, and its skips name the jobs of earlier runs.
- **A job of summaries alone needs no room,** so it is admitted and gets every step even if the workers are full.
- A recipe needs its own last state. So its next job waits for its draining job, unless that hangs. Other jobs do not wait for it.
- **A lag that only `pending` steps need gives up its second copy,** if the next run would otherwise get no step. 0.5.0 made room beside a hung job with a lag by dropping those steps, which was the loss of [114](114-suspended-analysis-loses-steps.md).
  Without that, the next run starved at Halden's ratio of room to step: the lag had been copied to free a buffer during the run. But that copy saves nothing while the steps that need it have one copy, so it now counts as a backup.

**What remains.** If a hung analysis' steps fill the workers, a job that needs elements skips until the task ends or is cancelled. The case without `slow` is of that kind.
No rule can mend that. `submit` takes a job with room for one step. If its first task hangs, that step fills the workers, and it must stay: nothing tells the hang from a long task whose result is owed.
The next run's like job needs the same room, the old ranks are gone, and nothing may go to disk.
Only refusing every job that needs over half of the memory would leave room for the same job again.

## Test

`test_the_next_run_does_not_wait_for_an_analysis_that_is_merely_slow` in `tests/simulated/jobs/test_draining.py`, with a fault of each kind, and
`test_a_recipe_waits_for_its_own_slow_job_of_the_run_before_and_leaves_no_step_out` in `test_campaigns.py`.
In `tests/simulated/priorities.py` a second run follows at once, and its alert must get every step.
`test_a_hung_analysis_keeps_its_pending_steps_beside_the_next_run` in `test_memory.py` has the lag, and `test_a_lag_that_only_they_need_is_copied_again_once_the_next_run_leaves_it_room` in `test_stranded_steps.py` its return.
For what remains, `test_the_next_run_goes_on_beside_a_hung_analysis_on_the_least_memory` is expected to fail.

## Cost

A slow recipe below a higher priority now skips the next run's steps until it has caught up, where that run used to wait for it.
A task that is running as the next run opens is run again. A recipe's restored state is loaded even if draining jobs have overdrawn the plan.

## What did not work

- A few seconds' grace before draining was not built. It would be one more timer, and a top alert would skip those seconds.
- Holding a `submit` back until the draining jobs have gone was not built. A hung one never goes.
- A new job's first step was first worked out from the plan without the draining jobs. It then got steps that had been promised beyond the real room, and a store overfilled (seed 3000114).
- Draining became common, and the property test then found [850](850-draining-steps-crowd-few-workers.md).

## A later look

No one rule cures 515, 517 and 5528. Each test fills the workers with steps that were accepted for a hung analysis, and then demands room for more.
Room could come only from dropping those steps or their second copies, which is a loss, or from passing the limit. Both rank above skips and refusals.

One smaller rule was weighed on paper: lend nothing that the same job would need to reserve again in the next run. It would help only where the memory holds between two and three reservations.
A job would then have no loan at twice its reservation, and some just below that, so more memory would make it skip sooner.
