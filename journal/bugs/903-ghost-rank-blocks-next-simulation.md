# 903: A waiting rank that has lost power blocks later simulations

State: fixed. Harm: stops. Found by the core tester.

## How it showed

A node lost power while its rank waited at the scheduler. For 943 s every new simulation was told that two processes claim that rank.

## Cause

The scheduler's reminders stayed unanswered, so keepalive never ran, and TCP retried for 15 minutes.

## Fix

A rank whose machine does not answer forms no run, as in [123](123-cut-scheduler-aborts-run.md), and its link ends after 30 s.

## Test

`test_a_waiting_rank_whose_machine_has_lost_power_does_not_clash_with_the_next_simulation` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

None measured.
