# 7182: The missed rows of an old leg are put down to a restart that never happened

State: fixed. Harm: promise. Found by the legs tester.

## How it showed

A recording was ended with Ctrl-C, and taken up again 50 legs later in the same run. The rows of the legs that the cluster had dropped were rightly `missed`, but their reason began with "the run before the restart".

## Cause

The recorder fills the gaps of earlier runs and of earlier legs in one loop, and its words are older than legs.

## Fix

The reason is now "its run or leg ended before this result was recorded".

## Test

`test_a_step_that_was_missed_in_an_earlier_leg_is_not_put_down_to_a_restart` in `tests/unit/campaign/test_recording.py`.
