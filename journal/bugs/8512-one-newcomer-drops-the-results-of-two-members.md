# 8512: One newcomer drops the results of two members

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

For 2 of 20 newcomers, two finished members were ended, and not the oldest.

## Cause

A home called its cluster not idle at the start of each turn, and another thread published that. The plan then wanted the next one back while the first was stopping.

## Fix

A turn changes its verdict once, at its end. The order of the idle members now lies in the plan, so it holds across machines, and a cluster that is being stopped keeps counting for the member that waits.

## Test

`test_only_as_many_idle_members_are_ended_as_wait` and the test after it in `tests/unit/pool/test_seating.py`. The race between the threads has no test of its own.

## Cost

None.
