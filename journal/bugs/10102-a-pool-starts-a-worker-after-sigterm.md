# 10102: At a time limit a pool starts workers after its SIGTERM

State: open. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

Every process of a pool on two machines got SIGTERM twice, the second machine's 0.2 s after the first's. The members went on accepting steps until the kill, 14 s later. Their states stayed at the last checkpoint, over 60 steps behind.
That was so in 5 of 5 runs. If both agents get the signal at once, every step is saved.

## Cause

The planner moves each member to the second machine. `Attendant._turn` reads `is_leaving` once, and `Home.turn` may then wait for a scheduler that has just ended. So the turn starts a worker after the signal. That much is from reading.
The new worker never retires, so the cluster goes on offering steps. The new recorder has had no signal either, and the old one hands over to it. So nobody saves.

## Test

`tests/known/cases/pool_starts_a_worker_after_sigterm.py` is an expected failure. It is a race, so it may pass.
