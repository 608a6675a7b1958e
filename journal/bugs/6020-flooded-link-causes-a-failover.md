# 6020: A flooded link causes a false failover

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

With 256 ranks on one full link and no fault, an alert was silent for 20 to 41 s.

## Cause

Ranks whose packets are dropped miss their primary's heartbeats, and their whole machine is moved (`Ranks._beat`, `Detours.add`).

## Test

It has no expected failure yet.
