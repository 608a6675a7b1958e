# 1043: A lost machine keeps the other workers from stopping

State: no fix possible. Harm: stops. Found by the tester of the copies' fixes.

## How it showed

One of three machines had fallen silent for good, and the run had ended. SIGTERM to the other workers did not stop them, though the manual said that it would.
The status said that the cluster was waiting for a simulation. In 0.5.0 they left at once.

## Cause

Since the fix for [109](109-sigterm-between-runs.md), a silent worker may yet come back and take the data.

## Fix

There is none for the wait. Take two clusters in which one worker is silent and the others get SIGTERM. In one its machine is gone, and in the other it is paused, to return after any time that one cares to name.
Until then every process sees the same in both. In the second, leaving loses the recipe's state to a single fault, which the first guarantee rules out. So they must stay in the first too.

A second developer checked this as a sceptic, and it holds. The wait could end only if the data had a third place to go. A disk is ruled out unless an analyst names a path.
The scheduler has no memory set aside for states and results, and would be their only copy. A process that the worker leaves behind is a worker that has not stopped. A cluster with no job or recipe already stops at once.

Only the operator knows which it is. So the status and the scheduler's log now name the silent worker, and say that it can be given up.
The manual and the upgrade step say so too. After `tailrace give-up` the tester's workers left at once, with exit code 0. The tester's own case, which gives nobody up, still fails.

## Test

`test_it_leaves_once_the_silent_taker_is_known_to_be_dead` in `tests/simulated/recovery/test_leaving.py`.

For what remains, `test_workers_stop_after_the_run_although_another_is_silent_for_good` in `tests/simulated/recovery/test_lost_workers.py` is expected to fail.

## Cost

None.

## What did not work

A limit on the silent worker's age was rejected before it was written. This case and 109 differ only in the length of the silence, and silence never gives data up.
