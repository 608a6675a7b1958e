# 8952: The pause after a failed save outlasts the time limit

State: fixed. Harm: lost. Found by the tester of the remaining promises, a model.

## How it showed

The disk was full for half a minute, and recovered just before the workers had SIGTERM. The recorder, outside the allocation, sat out a pause of 32 s. The state lacked 210 of 231 accepted steps.

## Cause

Only the recorder's own end shortened the pause between tries.

## Fix

The pause is one second whenever a kill may come: after the recorder's signal, and while all workers retire.

## Test

`test_a_recorder_that_hurries_does_not_sit_out_a_long_pause` in `tests/unit/campaign/test_last_save.py`, and `test_saves_are_urgent_while_all_workers_retire_even_without_a_signal`.

## Cost

A full disk gets a try and a warning each second during that time.
