# 1162: Jobs that begin late skip steps while their static arrays are sent

State: open. Harm: promise. Found by the tester of static arrays. The fix of [1103](1103-static-arrays-overfill-beside-draining-jobs.md) caused it.

## How it showed

A solver held the GIL for 0.3 s a step. Eight jobs, all submitted before the run, read different parts of a static mesh of 8 MB from step 25 on.
The first and the last of them skipped steps 28 to 30, in three runs of three. A job of a higher priority skipped none.
No step was skipped if the solver released the GIL, or on the code before that fix. In 0.5.0 the late jobs skipped none either.

## Cause

A job's static piece is now cut only once the job is offered a step. While the solver holds the GIL, one large piece leaves in each step.
So the last job waits several steps for its mesh, and the rank's buffers fill meanwhile. Before, the pieces left during the first steps of the run.

## Fix

None. It was found too late. The scheduler could tell the ranks when a job has room, however far off its first step is.

## Test

`test_jobs_that_begin_late_skip_no_step_while_the_solver_holds_the_gil` in `tests/cluster/bridge/test_late_statics.py` is expected to fail. It passes on the code before that fix.

## What did not work

Nothing was tried.
