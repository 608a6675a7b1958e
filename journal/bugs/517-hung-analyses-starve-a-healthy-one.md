# 517: Several hung analyses starve a healthy one

State: partly fixed. Harm: stops. Known in 0.5.0, and shown on real processes by the record tester.

## Since [the ledger](../ledger.md)

Each job now reserves its own steps, which is the second option below. So any number of other jobs may hang: `test_a_healthy_job_goes_on_however_many_others_hang` in `tests/simulated/jobs/test_memory.py`.
Within a job one hang is provided for. After a second, that job's other analyses skip alone, with the reason: `test_two_hung_analyses_cost_only_their_own_job_its_steps`.

That part is open, and `test_a_healthy_analysis_goes_on_beside_two_hung_ones_of_its_job` is an expected failure. No further fix was tried after 0.8.0.

The sections below tell how things stood before that. Some of the tests that they name have gone since.

## How it showed

On lean memory, four jobs hung one after another beside a healthy one of the same priority. From the third hang on it got no step, until a hung job was cancelled.

## Cause

Each hung analysis keeps the steps that it was given, and they hung at different steps. Together those fill the workers.

## Why no rule keeps both promises

Let n analyses read the whole field, and let each hang on a different step. That step was admitted before anybody could know of the hang, and it may have been accepted.
It must then stay on two workers. So the healthy analysis needs room for 2(n - 1) + 1 steps, and more for each lag and each step that was offered ahead.

| Option | Outcome |
|---|---|
| Hold later steps back from an analysis that is slow to commit | Not built. It cannot go below the one step above, and equals would no longer get one verdict. |
| Reserve that room at admission | Not built. The case's five jobs would need nine steps' room. Halden's main job has three analyses and a lag, and its 6.5 GB hold 6.27 steps. Jobs that run well today would be refused, for the sake of hangs that may never come. |
| Drop a hung analysis' steps | Built for 0.5.0, and taken out again: [it lost data](../lean-budget.md#during-a-run). |

A second look, as a sceptic, upheld this for the bug as a whole. Until a task ends, a hang and a long task look alike, and the long task's step is owed a result. Nothing may go to disk, and the ranks have only four buffers.
So some number of hangs fills any memory that the manual allows. Even with one step for each hang, the test's four would need six steps' room, and it has 5.2.

That number is not the largest possible, though. A hung analysis keeps a whole window, which may be three quarters of the free room, and not one step.
Narrower windows would outlast more hangs, but would make healthy jobs skip after a short delay or a failover. That is far commoner than a second hang, so it was not built.

So the steps stay, and the others skip with a reason. One hang is provided for at admission. An alert of a higher priority needs no room, and [now gets its steps](504-hung-low-job-stops-top-alert.md) however many hang.

## Test

`test_a_healthy_analysis_goes_on_however_many_others_hang` in `tests/simulated/jobs/test_memory.py` is expected to fail on the skips alone. It demands that nothing is lost, and that all go on once the hangs end.

## A later look

See [515](515-hung-job-blocks-the-next-run.md). Here the two hung analyses and the healthy one need at least eight steps, and their job has six.
