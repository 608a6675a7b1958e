# 4215: An upgrade gives a wrong `since`

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

After a rollback to an earlier checkpoint of 0.4.0, `time_average(u[5:30:3])` had `since` 0 for 5. The value was right.

## Cause

Format 1 tells only where a state's first run began. That was moved up to the analysis' first step only for a state without a definition. After one restart, all states of the line had been given that restart's definition.

## Fix

The first step is worked out before a state is given a definition.

## Test

`test_an_earlier_checkpoint_of_format_1_has_the_same_first_step_as_the_later_one` in `tests/unit/campaign/test_campaign_states.py`.

## What did not work

The first test resumed one checkpoint twice, and passed without the fix. The first restart had listed that checkpoint again, with the right step.
