# 4215: An upgrade gives a wrong `since`

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

After a rollback to an earlier checkpoint of 0.4.0, `time_average(u[5:30:3])` had `since` 0 for 5. The value was right.

## Cause

Format 1 tells only where a state's first run began. That was moved up to the analysis' first step only for a state without a definition. After one restart, all states of the line had been given that restart's definition.

## Fix

The first step is worked out before a state is given a definition.

## Test

`test_format_1_gives_the_same_first_step_each_time_that_it_is_resumed` in `tests/cluster/campaign/test_coverage.py`.
