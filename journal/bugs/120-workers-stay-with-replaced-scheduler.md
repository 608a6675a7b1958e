# 120: Workers stay with a scheduler that has been replaced

State: fixed. Harm: stops. Found by the core tester.

## How it showed

A scheduler was paused, or cut off for under 5 s, and another took its contact file. The workers stayed, and the file led to an empty scheduler for good.

## Cause

A worker read the file only after its link had failed, and this link never did.

## Fix

Workers watch the file. See [110](110-slow-clock-scheduler.md).

## Test

`test_everybody_leaves_a_paused_scheduler_for_its_successor_and_it_gives_way_when_it_wakes` in `tests/cluster/test_succession.py`. Both cases pass.

## Cost

As in [110](110-slow-clock-scheduler.md).
