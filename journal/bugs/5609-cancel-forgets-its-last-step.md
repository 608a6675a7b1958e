# 5609: `cancel` says that no step was sent for a job, if the ranks redistribute meanwhile

State: fixed. Harm: wrong. Found by the tester `record`, a model.

## How it showed

P2. A dict's job has had three accepted steps. The rank redistributes, the analyst cancels within about 0.15 s, and the rank is then paused for a second, as a solver that holds the GIL would be. `cancel` returns None, which means that there was no step, in place of the last one.
A soak showed it first, with no pause, for a job with 20 steps. The case showed it in 20 of 32 cancels, in 2 of 2 runs. The control, without the redistribution, gave a step in 16 of 16.

## Cause

From reading: the job is cancelled before its first leg ends, so it gets no campaign. `RequestHandler._cancel` (scheduler/jobs/requests.py) answers only once the ranks have heard. By then the next leg is open, so `job.run != run.id`, and there are no spans to take the step from.

## Fix

Such a job's last step is the last one before the present leg. No rank sends anything for it after that.

## Test

`test_a_cancel_in_the_first_leg_that_is_answered_in_the_next_counts_its_steps` in `tests/cluster/client/test_legs.py`. It asks twice in place of the race, since the scheduler handles a waiting request again and again.

## Cost

None.
