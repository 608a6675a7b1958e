# 8602: An alert that hangs alone is never called blind

State: fixed. Harm: untold. Found by the tester of the clients, a model.

## How it showed

The only analysis hung at step 20. At step 395 no event had been sent. A recipe that hung while it was compiled was as silent.

## Cause

`blind` went by a suspension, which happens only for the sake of other analyses, or by three results without a value, which wait behind the hung step.

## Fix

An alert is blind once it owes three results and has given none for 10 s, whatever the cause. A job that is starting while steps are put counts alike. A warm-up counts as a step without a value, except the first of a run, so a window that skips keep from filling is blind too.

## Test

`test_an_alert_is_blind_if_steps_are_put_and_no_result_comes`, the test after it, and the table of `test_an_alert_is_blind_after_three_steps_without_a_value` in `tests/unit/client/test_notices.py`.

## Cost

An alert that takes over 10 s for a step while three more are put is now called blind, once in each quiet time.
