# 906: A machine that is cut off publishes and confirms alone

State: fixed. Harm: wrong. Found by the core tester.

## How it showed

Of two machines, the scheduler's was cut off with an analyst on it. It published its backlog, and confirmed a `steer` and a `cancel`. The new scheduler published other values for those steps, and knew of neither command.

## Cause

The successor goes on if the ranks show that they have not followed the old scheduler. That rules out new steps, but not commits or answers.

## Fix

A machine that serves alone, while a worker of another is silent, is in doubt (`RunState.is_in_doubt`). It commits nothing, shows no newer result, and serves no request. That ends when every rank has come to its epoch or left, or the silent workers are dead. A rank that has come makes any successor wait.

## Test

`test_a_machine_that_is_cut_off_from_the_ranks_too_neither_publishes_nor_confirms_anything` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

When one of two machines goes silent, the backlog waits for the ranks. With a solver that holds the GIL, that is its next `put`. If a rank was silent too, results and requests waited, until the fix of [1088](1088-lost-node-with-a-rank-stops-results.md) made one rank enough. [1083](1083-cut-off-half-publishes.md) widened the rule to any half of the machines.

## What did not work

Holding back commits alone still changed one result in the simulator. It had been written before the cut, and one copy was enough to show it once the worker was alone.
