# 8511: A paused pool command goes on beside its successor

State: fixed. Harm: promise. Found by the tester of the pool, a model.

## How it showed

After a pause and a second start, both served the machine, with twice the workers.

## Cause

An agent never looked at its lease again.

## Fix

Each turn checks whether a successor has taken it. The old agent then exits with an error, and touches no process.

## Test

`test_a_paused_agent_gives_way_to_its_successor` in `tests/cluster/pool/test_troubles.py`.

## Cost

One `stat` for each turn.
