# 5150: After a refused put, `wants` answers for the wrong step, and a good step is lost

State: fixed. Harm: lost. Found by the tester `connectors`, a model.

## How it showed

A job reads `u[::2]`. Rank 1's put of step 1, which nobody reads, is refused. Before step 2, `wants("u")` says no. The correct put without `u` then raises "'u' was declared, and is missing from step 2", and step 2 is `lost`. api.md says that the rank keeps up, and loses only the refused step. 4706 leaves this. It showed in every run, and the control passes.

## Cause

`wants` is asked before the next `put` gives the refused step up. While a refusal is pending, it could say yes.

## Fix

While a refused step may still be tried again, `wants` says yes. That answer is safe for either step.

## Test

`test_wants_holds_for_either_step_after_a_refused_put` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

After a refused put, a rank may compute one step's arrays for nothing.

## What did not work

The first test had no cluster. It passed without the fix, so it now also asserts the answer of `wants`.
