# 1028: A mistaken run wins once another has followed it

State: open. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

A run forgot `first_step=10`, and the chain's next link went on from it. The right restart at 10 then took the mistaken run's state, with a warning in `reason`, although all passed `time=`.

## Cause

The clock of a run that another has followed is not tested.

## Fix

None.

## Test

`test_a_restart_passes_over_a_mistaken_run_that_another_has_followed` in `tests/unit/campaign/test_lineage.py` is expected to fail.

## Cost

None.

## What did not work

Testing that clock too was rejected on paper. A new phase that counts from 0 on purpose, with a clock that goes on, sends the same messages, and a rollback within it would then take the old phase's state. Only the restart's own first time tells the two apart, and the state is chosen before that is known. Choosing again at the first step is the fix left to try, and would serve bug 313's relatives too.
