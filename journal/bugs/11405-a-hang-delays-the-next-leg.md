# 11405: An analysis that has just begun to hang delays its job's next leg

State: open. Harm: stops. Found by a model that read the manual of 0.8.0.

## How it showed

The manual of 0.7.0 admitted it, and that of 0.8.0 dropped the sentence without a fix. In the simulator, one analysis of a recipe hung a step before a redistribution. The ranks then waited 20.6 s for the leg's first step, and 1.3 s without the hang. Later legs were prompt.

## Cause

This is from reading. A job's next program waits for the states of the one before, until the analysis that is behind is known to hang. That takes 20 s.

## Fix

None was tried. Starting the other analyses at once would make a merely slow one skip steps that its equals get.

## Test

`test_the_healthy_analyses_go_on_within_seconds_of_a_redistribution` in `tests/simulated/jobs/test_redistribution.py` has it as an expected failure, and passes without the hang.
