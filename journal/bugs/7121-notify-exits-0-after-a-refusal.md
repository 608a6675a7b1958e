# 7121: `submit --notify` without `--keep` exits with 0 after a run for which its recipe was refused

State: fixed. Harm: promise. Found by the physics tester, a model.

## How it showed

The recipe named an array that the simulation lacked. The command sent `blind` and `closed`, and exited with 0. The manual promises 1.

## Cause

The command looked only at how the run had ended.

## Fix

It raises the refusal once that run has ended. Until then it stays, since it can still tell of a stall or an abort.

## Test

`test_submit_fails_after_a_run_for_which_its_recipe_was_refused` in `tests/cluster/cli/test_notify.py`.
