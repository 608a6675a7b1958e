# 1231: A resumed scan fails every step if its initial function cannot take a later one

State: fixed. Harm: stops. Found by the interfaces tester.

## How it showed

A recipe's scan had an `initial` function that fits the early equilibrium, and raises on later steps. One run of six steps gave 1, 3, 6, 10, 15, 21.
With a restart at step 3 it gave 1, 3, 6, and then `failed` for every step, although the state was there. Those steps stay missing from the state. In 0.5.0 they fail without a restart too.

## Cause

Since [bug 1226](1226-initial-runs-on-every-step.md), a flag kept the function from running once the scan has taken a step in. The flag is no part of a saved state, so each run begins without it. A failed step does not set it.

## Fix

The flag is gone. The gate looks whether the scan's first slot has a value, so a resumed state closes it too.

## Test

`test_a_resumed_scan_needs_nothing_of_its_initial_function` in `tests/cluster/campaign/test_saved_states.py`.

## Cost

None.

## What did not work

Setting the flag at a restart was rejected on paper. A state that was saved during a warm-up has no value yet, and the worker that holds the flag may not see that.
