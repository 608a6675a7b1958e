# 1162: Jobs that begin late skip steps while their static arrays are sent

State: fixed. Harm: promise. Found by the tester of static arrays. The fix of [1103](1103-static-arrays-overfill-beside-draining-jobs.md) caused it.

## How it showed

A solver held the GIL for 0.3 s a step. Eight jobs, all submitted before the run, read different parts of a static mesh of 8 MB from step 25 on.
The first and the last of them skipped steps 28 to 30, in three runs of three. A job of a higher priority skipped none.
No step was skipped if the solver released the GIL, or on the code before that fix. In 0.5.0 the late jobs skipped none either.

## Cause

A job's static piece is now cut only once the job is offered a step. While the solver holds the GIL, one large piece leaves in each step.
So the last job waits several steps for its mesh, and the rank's buffers fill meanwhile. Before, the pieces left during the first steps of the run.

## Fix

Admission finds room for a job's static arrays, unless jobs of earlier runs still hold memory. So the schedule says whether there are none (`statics_fit`), and the ranks then send the arrays at once, as 0.5.0 did. Only beside such jobs do they wait for an offer.

The case skipped no step in three runs of three, and that of 1103 peaked at 343 MB of 400. One earlier run of the case, at a load of about 100 on 32 cores, skipped the last two steps, long after the meshes had come.

## Test

`test_jobs_that_begin_late_skip_no_step_while_the_solver_holds_the_gil` in `tests/cluster/bridge/test_hosts.py` failed each time without the fix.

## Cost

One flag in the schedule. Beside a job of an earlier run, late jobs still get their static arrays late, since the workers' memory comes before the skips.

## What did not work

Nothing was tried.
