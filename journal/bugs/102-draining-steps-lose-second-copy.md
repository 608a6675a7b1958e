# 102: A draining job's steps lose their second copy

State: fixed. Harm: lost. Found by the core tester.

## How it showed

On lean memory, a job drained beside the next run, which counted from step 0 again. Workers joined and left by SIGTERM, with no fault,
and the job's accepted step ended `lost`. With `first_step=100` in the next run, it survived.

## Cause

`View.may_share` looked the piece's step up in `Schedule.unreplicated`, which lists steps of the present run. So a draining piece that reached a
new primary stayed unshared whenever the next run had a step of that number on offer. The next move dropped it, as in [101](101-returned-worker-drops-last-copy.md).

## Fix

`may_share` no longer applies the present run's list to a draining piece. Nor is it asked about a piece that a peer hands over as shared:
the room for that second copy was granted before. The other uses of a piece's step (`lacks_verdict`, `is_obsolete`, `Ranks.note` and
`replicated_steps`) already told the runs apart.

## Test

`test_a_draining_jobs_piece_is_not_taken_for_the_next_runs_step_of_that_number` in `tests/unit/worker/test_replicas.py`.

The tester's case passed with this fix. After later changes, its workers of 350 MB leave the step `pending` at `close`, so the case no longer reaches its trigger.
With 420 MB it loses the step on 0.5.0, and passes now.

## Cost

None.

## What did not work

Nothing else was tried.
