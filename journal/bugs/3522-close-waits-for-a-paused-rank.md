# 3522: After a failover, `close` waits for a paused rank

State: partly fixed. Harm: promise. Found by `tests.promises.endings`. It came in after 0.6.0.

## How it showed

One process of ranks was paused, a worker was killed or cut off, and the other ranks closed. Their `close` took its whole 30 s, and named a step as undelivered. That step was later `skipped`, and no accepted step was lost.
With only this ending and these faults, it happened in 2 of 15 runs, and in none of 17 on 0.6.0.

## Cause

This is read from the code. A rank that leaves declines the open offers, but `StepTable._is_declined` first waits until every rank is present, and a paused rank never comes to a new epoch.
Only an offer of an earlier scheduler needs that wait, and 0.6.0 applied it only to those.

## Fix

An offer waits for an absent rank only if it is in doubt. Ranks hear verdicts only from serving workers, so a new scheduler to which all of those have reported knows every verdict.
Otherwise it marks the open offers in the run state (`doubted_before`), so that the doubt outlasts it too.

The first fix doubted all offers of an earlier scheduler. A stand-in replaces even one that pauses for a few seconds, so `tests.promises.endings` still failed once, with its seed 750012.

The second fix doubted all open offers as soon as any worker was missing. The third uses two things that the remaining workers know (`Sealing.doubted_before`).
Every verdict passes through the root of the relay tree, so nothing is in doubt if the root ran until this seal and the log has no later epoch.
And an admission takes every serving worker's yes, so an offer is not in doubt if a remaining worker never passed one up. A paused rank's primary is such a worker.

## Cost

A worker's report has two more fields.

## What is left

`close` still waits its 30 s if the scheduler, the root and the paused rank's primary are all lost together. It also does if the scheduler is lost in the middle of that primary's failover.
That rank alone may then have heard that a step was admitted, so declining it could give the ranks different verdicts.

The root could keep an admission from the ranks until a second worker has it. That was not built, since every step's verdict would take another round trip.

## Test

`test_close_does_not_wait_for_a_paused_rank_under_a_new_scheduler_either` in `tests/simulated/recovery/test_stories.py`, and `test_only_doubted_offers_wait_for_an_absent_rank_once_another_leaves`. The former has what is left as an expected failure.
`test_no_closing_rank_skips_a_step_whose_admission_only_a_paused_rank_has_heard` fails if nothing is ever doubted.
After the first fix, none of 44 runs failed with `python -m tests.promises.endings DIRECTORY --endings close-beside-a-paused-rank --faults kill cut-with-ranks`, with the two faults repeated 15 times.

`tests/model/test_verdicts.py` visits every state of one offer. The survivors see the same whether the paused rank has heard `admitted` or has skipped the step, so no rule of theirs is safe. The second round trip would remove that doubt.
