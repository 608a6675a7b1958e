# 1342: A rank's later death lets a replaced scheduler publish

State: open. Harm: wrong. Found by the tester of the fixes to membership.

## How it showed

One of two machines, with the scheduler, was cut off from everything, the contact file included. All ranks stayed with a successor, which published eight steps.
Then a rank's machine rebooted, and the cut healed towards that machine only. The old side published seven or all of those steps again, with other values, to an analyst beside it.

That happened in two runs of two, and in two of six where the rank was only killed. The case passes if nothing heals, if no rank dies, or if the whole cut heals.
It passed before the fix of [1088](1088-lost-node-with-a-rank-stops-results.md). 0.5.0 publishes other values too.

## Cause

Since that fix, one dead rank ends a lone machine's doubt (`Admission.review_doubt`), because a successor needs every rank to have stayed. But a rank can stay first, and die afterwards.
Its notice that it has moved is then lost with its socket, and the old worker sees only a reset.

## Fix

None was tried. Only a rank that has come proves that no successor went on. Going by that alone would make results wait again where the launcher kills the other ranks at once.

## Test

`test_the_death_of_a_rank_that_had_stayed_with_the_successor_changes_no_result` in `tests/simulated/recovery/test_replaced_side.py` is expected to fail once the rank's machine is reached.
