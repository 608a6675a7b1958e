# 4201: A restart is compiled for another branch's method

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed

A POD with `method="auto"` was sketched. A trial under another simulation name then used the full method. The production restart was compiled for the full method too, and so started afresh beside its good sketch. The `reason` blamed the shape.

## Cause

The scheduler chooses an origin only once the job exists, but the job's method must fit that origin. So the compiler had a guess of its own: the latest state of any run.

## Fix

The compiler gets the campaign's runs, and asks the scheduler's own functions (`campaign/origins.py`). The choice of a sliced state's old blocks had a second such guess, which is gone too.

If only the restart's first time can choose between two runs with different methods, the job is compiled for the likelier one.

## Test

`test_a_restart_is_compiled_for_the_method_of_its_own_simulation` in `tests/unit/campaign/test_campaign_states.py`.
