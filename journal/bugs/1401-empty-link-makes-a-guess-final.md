# 1401: A link that puts no step makes a wrong guess final

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

A run's time step collapsed, and a rollback went well. The next link died before its first put, and the one after it went on from the abandoned run's state. The same happened after a new phase that counted from 0, if the link's recipe was refused, and if its cluster was replaced or its job cancelled before its first step.

## Cause

The rollback was doubted, as in [1402](1402-rollback-taken-for-a-mistake.md). The link had no time to settle that, and its guess then counted as evidence, so the next run had no rivals. A run without a job was linked without a look at its times.

## Fix

With 1402's fix such a rollback is no longer doubted. A run without any time, from the same first step, leaves the choice to the next. One without a job is linked by its times, if it has any. One that comes from the directory without a time gets its rivals again. No saved state is thinned out while a run has rivals.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_a_run_that_has_put_no_step_displaces_nothing` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_run_that_ended_before_its_first_step_leaves_the_choice_to_the_next` and the tests after it in `tests/unit/campaign/test_lineage.py`, and `test_no_state_goes_while_it_is_not_known_which_run_the_latest_follows` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

None that was measured.

## What did not work

Passing over every run without a time was rejected on paper. A rollback that was killed at once must stay in force, and the next run's time cannot tell it from the run that it abandoned.
