# 5606: Retiring workers leave with a stream's unread steps

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

O4, T1, T4. No fault. A stream's reader has read 1 of 10 accepted steps when the rank redistributes. Both workers get SIGTERM, and two new ones start 5 s later. operations.md says: "you may signal all old workers before the new ones start". The old ones exit with code 0 before that, although the stream has yet to finish, and its other nine steps are `lost`.
It showed in 2 of 2 runs, and in 1 of 1 with the argument `closed`, where the run ends in place of the redistribution. In the control, without either, the workers wait, and all ten steps are `ok`.

## Cause

From reading: `irreplaceable_data` (worker/cluster/departure.py) counts a job that is over only if a recorder follows it. `JobTable.unrecorded_jobs` also counts a stream whose readers have yet to finish. Nor does it count a job that goes on in the next leg and has no program yet, so that job's captures should be lost likewise.

## Fix

A retiring worker also stays for a stream's unread steps, and for a job whose run goes on in another leg. That job has yet to finish, although it has no program just then, and its results and captures were lost likewise.

## Test

The last two tests of `tests/cluster/worker/test_leaving.py`.

## Cost

The last workers stay until a stream's reader has finished or left.
