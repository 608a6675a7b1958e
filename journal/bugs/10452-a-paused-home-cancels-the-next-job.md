# 10452: A paused home cancels a job's successor

State: fixed. Harm: lost. The tester of the operator's tools, a model, found it by reading.

## How it showed

A machine is paused while it cancels a job. The member's new home finishes the cancel, and submits the next job of that name. The first machine goes on, and cancels that one, which then stays cancelled in this member.
It was shown with an outdated `Home` against a real cluster, and not with a paused machine.

## Cause

`cancel_job` found its job by name. `Home` also kept the list of given jobs in memory, so it took the successor for the job that it had given.

## Fix

`Home` reads that list in each turn, after the placement, and reads the pool's jobs again if they differ from it. A job is in both files before it is submitted. A cancel names the job by its id in that placement.

## Test

`test_a_home_that_was_paused_amid_a_cancel_leaves_the_jobs_successor_alone` in `tests/cluster/pool/test_troubles.py`.
