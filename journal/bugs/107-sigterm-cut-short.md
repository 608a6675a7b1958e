# 107: SIGTERM's handover is cut off after 30 s

State: fixed. Harm: lost. Found by the core tester.

This entry has the design for [108](108-sigterm-without-scheduler.md) and [109](109-sigterm-between-runs.md) too.

## How it showed

Two workers were replaced between runs, with no fault. The new ones needed 45 s to receive the recipe's state. The old ones exited after 30 s with code 0, and the next run began afresh.

## Cause

A worker left on any of three guesses that nobody would take its data: 30 s had passed, it had had no scheduler for 3 s (108), or the scheduler saw no running job (109).
Each was there to let a whole cluster stop quickly.

## Fix

A worker stays while another could take its data, which is any worker that is neither dead nor leaving too. There is no timeout.

- **With a scheduler,** it leaves once it has handed everything over, or the placement is `closing`. That needs every worker to be leaving, and none to be silent or about to join.
- **Without one,** it probes the workers that it knows (`worker/cluster/departure.py`), and leaves if each refuses the connection or answers that it is leaving too.
  So a whole cluster stops in about 3 s, as before.
- **A silent peer counts as a taker,** with one exception: the scheduler is known to have ended, and no peer has answered for 10 s that it stays. One fault cannot cause both.
  It is how a batch job that has lost a node stops, and that job must not hang. The worker then exits with an error.
- **A second signal forces it out,** with an error. It counts only after 3 s, when the worker has said that it is waiting, because Slurm and systemd
  signal both a worker and its parent, which passes the signal on.

Taking the timeout away exposed three waits that it had been ending:

- When a silent taker turned out to be dead, no new epoch made the placement `closing`. Now one does.
- A leaving worker that could reach no peer accused them, and so began a new epoch every two seconds. It now says `Stalled`. That begins an epoch only if it may hold last copies.
  Otherwise the scheduler lets it go once the epoch is `complete`.
- An end marker that reached a benched worker after the epoch had begun was never offered to its holders, so the worker was never drained.

## Test

`tests/simulated/recovery/test_leaving.py`, and `tests/cluster/worker/test_leaving.py` for signals and exit codes.

## Cost

A script that stops the scheduler, and then waits for each worker in turn before it signals the next, now hangs. It must signal the workers together, or before the scheduler.
Workers that are stopped while their scheduler is silent wait for it, or for a second signal, unless all of their peers are stopping too.

## What did not work

These were rejected before they were written. A timeout that restarts on progress still loses data to a long pause. A limit on the wait for silent peers, whatever became of the scheduler,
loses data when the scheduler's machine is cut off with the only taker, which is one fault.
