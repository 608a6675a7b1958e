# 8510: SIGTERM to one machine drops a finished member's results

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

One of six finished members without `keep` was ended, with nobody waiting and room for all on the other machine.

## Cause

Every idle cluster of a leaving machine was wanted back, in the same plan that moved it.

## Fix

It is wanted back only if no machine that stays has a worker of it. With room for only some of its workers it keeps those.

## Test

`test_a_leaving_machine_ends_an_idle_member_only_if_no_other_can_hold_it` in `tests/unit/pool/test_seating.py`.

## Cost

Such a member may have one worker until there is room again.
