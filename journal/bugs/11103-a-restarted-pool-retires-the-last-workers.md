# 11103: A pool that is restarted late retires a member's workers for good

State: fixed. Harm: stops. Found by the last tester of the operator's tools, a model.

## How it showed

In a full pool, the `tailrace pool` commands were killed, and started again after more than 10 s. A member then skipped every later step, and no remark said why. It lost no accepted step.

## Cause

The planner takes a silent machine out of the seats. An agent that returns reads that plan first, and retires its workers. A moment later the member is seated there again.
But the retiring worker still had its role, so no other was started. It held the last copies, and waited for a successor for ever.

## Fix

Only workers that are not retiring count towards a seat. So the agent starts a successor, which takes the copies over.

## Cost

The member may skip steps until the successor has joined, and the machine runs one more worker until the old one has left. That is so whenever a place passes from one member to another, too.

## What was weighed

An agent could retire nobody until the planner has seen it. That would save the handover here, but a paused agent wakes to such a plan too, and a seat can return for other reasons.

## Test

`test_a_worker_that_is_retired_and_wanted_again_gets_one_successor` in `tests/unit/pool/test_leaving.py`. The tester's script passed in both its variants, twice each.
