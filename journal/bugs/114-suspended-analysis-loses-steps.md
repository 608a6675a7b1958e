# 114: A suspended analysis loses steps with no fault

State: fixed. Harm: lost. Known in 0.5.0, and shown on real processes by the record tester.

## Since [the ledger](../ledger.md)

Every admitted step now has room for its second copy, so `close` hands all steps over and leaves none `pending`. Backups, and the waits for a silent holder of an only copy, are gone.
`test_the_last_steps_of_a_hung_analysis_outlive_the_crash_of_a_worker` in `tests/simulated/jobs/test_memory.py` passes, and the tests after it have the other faults.

The sections below tell how things stood before that.

## How it showed

On lean memory one task took over 20 s as its run ended, and the next run had fewer ranks. When the task ended, two of its steps were `lost`. A rank with nothing to send had been told `accepted` for both.

## Cause

Lean memory has no room for a second copy of every step, and `close` does not wait for a suspended analysis. So some of its steps stay `pending`, with one copy. Two rules then dropped that copy.

- A worker dropped a piece whose work moved elsewhere, since the rank would send it again. But the rank had gone. That is the cause of [101](101-returned-worker-drops-last-copy.md) too.
- The scheduler dropped steps that every rank had left `pending`, to make room for the next run.

## Fix

No step is dropped any more. A single copy follows its work, and the second rule is gone, with the cursor's `dropped_from`.
The next run needs its room from somewhere else, so the copies that are made at `close` now leave room for a successor's lags as well as for its step.

A pause or a cut of the worker with a single copy lost it too, since nobody waited for one worker alone. A long check on real processes showed that.
A suspended pipeline now calls nothing lost while a worker is silent.

Those steps then stayed on one worker even where memory lay unused, and a long check on real processes lost them in a crash (`python -m tests.promises.hanging --seed 4`).
They now get a **backup** on the standby, in whatever memory the plan is not using at present: the cover for a lost worker, the room for a next run that has not come or needs less, and any workers that join later.
Nobody is told that such a step is safe, so the scheduler may take the room back. It works that out afresh with each run state (`scheduler/placement/stranded.py`).
After a loss the standby has the only copy, in room that the plan always had for it. A backup goes only once the primary has confirmed its own copy.

Random stories of a hang, a `close`, a next run and faults then found that a worker which reaches the scheduler and no peer is benched, and so was not "silent". Its only copies were called lost. The wait now lasts until every benched worker has handed over.
It also goes on after the analysis has woken, for as long as it leases a step that was left `pending`.

The backups were at first made only once every rank had left, and a second late, since the standby took them for spares. A crash just then lost steps that had room.
A rank now keeps such steps, and sends `BackUp`. That tells the scheduler that the run is ending, and the primary answers once each tile is on the standby or has been found no room.
If the primary dies meanwhile, the rank sends the steps to the next one. In 70 random stories of a hang, a `close` and a fault, 8 lost a step before this, and none after.
On real processes, a kill just after `close` lost a step before and none after, in one run each. `close` took 0.20 and 0.25 s.

**What remains.** A step is lost if its one worker crashes while there is no room for its backup. No rank that sent a part of it has been told `accepted`, and the status is `degraded`.
On many workers the cover is small, so a next run that needs all of the memory leaves none. `close` still reports the steps as undelivered, so the case, which demands that none is, fails on that count.

Plain copies cannot close that gap. `submit` accepts a job with room for one step and no more, and until a task has run for some periods nothing tells a slow one from a hung one. By then the window's steps are admitted.
They can be neither dropped nor copied, and `close` must not wait for a hang. The table has two attempts with plain copies, and what they broke.

Two forms are left. If the next run needs all the memory that the single copies leave, no scheme has room for redundancy: either that run skips for as long as the hang lasts, or a crash can lose the steps.
Otherwise a fix exists: parity across the workers would fit in the cover. It was not built. It needs a new kind of item, regrouping in every epoch, and a rebuild that recovery waits for.

## Test

Two tests in `tests/simulated/jobs/test_memory.py` asserted the loss. They now demand every step: `test_a_hung_analysis_keeps_its_pending_steps_beside_the_next_run`
and `test_the_next_run_has_room_beside_the_steps_of_a_hung_analysis`. `tests/simulated/priorities.py` allows no lost step either.
`test_a_suspended_analysis_waits_for_a_silent_worker_that_has_the_only_copy_of_a_pending_step` has the pause.

`tests/simulated/jobs/test_stranded_steps.py` has the backups, the crashes during and just after `close`, and the two further waits. On real processes, seeds 1 to 6 passed while backups could fill the whole share for input. Since [1321](1321-backups-take-the-executors-memory.md) took part of that room away, seed 4 loses a pending step again: its workers have 230 MB.

For what remains, `test_the_last_steps_of_a_hung_analysis_outlive_the_crash_of_a_worker` in `tests/simulated/jobs/test_memory.py` is expected to fail.

## Cost

In one of the first test's four forms, the next run's equal job now skips until the hung task ends. It has Halden's ratio of room to step, a lag, and a suspension during the run. See [515](515-hung-job-blocks-the-next-run.md).
A job with a lag may leave one more step `pending` at `close`.
Backups cross the network once more, and `close` waits for that. Without a scheduler it waits up to 9 s, where it returned at once.
They stay out of the executors' share: see [1321](1321-backups-take-the-executors-memory.md).

## What did not work

| Option | Outcome |
|---|---|
| Only remove the dropping | The next run's job starved in all four forms, because `close` had spent its room on second copies. |
| A window so small that every step can be copied | Built, with every step copied at `close`, and dropped. The expected failure passed. But at Halden's ratio the window fell from four steps to two, so a task that was three periods late cost a step, which the manual's sizing rules out. The next run also starved in three of the four forms. Both need no fault. |
| Accept the steps at `close`, with copies in the cover for a lost worker | Not built. The case would pass, but an accepted step must be copied again after a loss, which would overfill the others. A backup need not be. |
| Give the copies at `close` all the room that there is, and let the next run skip | Built and dropped. The next run starved in all four forms, and the expected failure still failed, since the copies did not all fit. |
| Mark backups as shared items | Not built. A new scheduler takes a shared piece as proof that a rank may have had it accepted, and would keep its room for good. |
| Go by the placement's list of absent workers | That changes only with the epoch, so a job never ended after the worker had died. The run state now says it. |
| Let `close` wait | Not built. It would hold the simulation for as long as the analysis hangs. |
