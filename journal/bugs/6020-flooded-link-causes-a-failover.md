# 6020: A flooded link causes a false failover

State: fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

With 256 ranks on one full link and no fault, an alert was silent for 20 to 41 s.

## Cause

Ranks whose packets are dropped miss their primary's heartbeats, and their whole machine is moved (`Ranks._beat`, `Detours.add`).

## Fix

[Grants](../grants.md) keep the link's queue short, so no packet is dropped. And a standby now shows each complaint to the primary first, which takes out the machines from which some rank still delivers (`Ranks.check_complaint`).

## Test

`test_a_primary_keeps_a_machine_while_any_of_its_ranks_delivers` in `tests/unit/worker/test_store.py`, and `tests/unit/worker/test_grants.py`.

## Cost

A move of ranks begins one round trip between two workers later. A single rank that cannot reach its primary moves only once its machine's other ranks have delivered nothing for 3 s.
