# 1901: A run that closes cleanly during a takeover is shown as aborted

State: fixed. Harm: wrong. Found by the fourth core tester. 0.5.0 has it too.

## How it showed

Workers were on two machines, and the scheduler's lost power. A new scheduler started, and the ranks closed within the next 9 s, with no step pending. All exited 0, yet the run was `aborted`, as "rank 1 vanished".

## Cause

A rank that answers a new scheduler makes the living worker its only holder. That worker is then no standby, and not yet a primary, since no assignment comes during a seal. The end marker went to the primary and the standby alone, so it went to nobody.

## Fix

The end marker goes to every holder that has an open control link.

## Test

The first test in `tests/simulated/recovery/test_clean_ends.py` fails without the fix. The tester's case passes.

## Cost

None.

## What did not work

The first test closed the ranks before the new scheduler had asked them anything. That run does not end until the silent worker is given up, which is [1088](1088-lost-node-with-a-rank-stops-results.md).
