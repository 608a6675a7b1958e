# 11004: A lower job never finishes a step that takes longer than a leg

State: open. Harm: stops. Found by the tester of the record, a model.

## How it showed

There was no fault. An alert ran above a job that needs 4 to 5 s for every hundredth step, and the rank redistributed every 2 s without waiting. The lower job computed step 0 nineteen times in 90 s, and published it only after `close`. It skipped all its later steps.
That happened in 5 runs of 5. With `wait_for_analysis` it happened in 2 of 2 if the step took 18 s: the step ran twice, so the analysis counted as hung, and the ranks stopped waiting for it.
No accepted step was lost, and the alert was not affected.

## Cause

Each leg is a new epoch. An install makes every executor forget its steps in progress, and `TaskDriver.receive` drops what an earlier epoch has computed. That is right after a fault, where a step may start from another state.
At a redistribution the job drains on the same workers with the same input, but it begins its step again all the same. `Supervisor.holds_leg` lets only a job of the highest priority finish first.

## Fix

None has landed. It was found an hour before the release's last changes, and we built none of these.

| Option | What stands in the way |
|---|---|
| The leg waits for the lower job's step | The ranks have redistributed, so the alert would skip steps for a lower job. |
| The store accepts an outcome of an earlier epoch | A step's values pass between workers, and those count only in their own epoch too. So it would cure only steps whose slow task is the last. It would also need proof that the step's state and lags are still the same, which is what the fences are for. |
| The executor remembers the values of slow calls across a `Load` | The same proof is needed, and no plan has memory for those values. |
| An install leaves alone each pipeline whose workers and resumed step are unchanged | This is the real cure, and would make every failover cheaper. But values that were under way at the seal must be sent again, and states must be fenced by pipeline and not by epoch. That is a change of the protocol. |

Until then, the legs have to be longer than such a step. Calling `wait_for_analysis` helps only with a step that is short enough to run twice before it counts as hung.

## Test

`test_a_lower_job_finishes_a_step_that_takes_longer_than_a_leg` in `tests/simulated/jobs/test_borders.py` is an expected failure. It passes if the ranks do not redistribute.
