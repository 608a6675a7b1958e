# 4204: Upgrade loses a state behind an enum

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A state that 0.6.0 saved starts afresh after the upgrade ("its definition has changed"), with the recipe untouched, if its function uses a dataclass that holds an Enum member: 10 since step 10 for 55 since 0. 0.6.0 itself resumes it, and no line of the changelog covers it. `adopt` is offered. From reading: 0.6.0 added a second digest of such classes (its campaign/definitions.py:137), and campaign/identity/earlier_releases.py:57 does not make that again.

## Fix

The digests of earlier releases now repeat that second pass (`added_after_recipe` in `campaign/identity/earlier_releases.py`). The tester's reading was right. Once the recipe had returned, 0.5.0 and 0.6.0 digested all classes again with one memo, to catch later changes. An `Enum` and its members form a cycle, whose digest depends on where it is entered, so an untouched class looked changed, and that went into the state's name.

## Test

`test_after_an_upgrade_and_a_failed_job_just_those_states_go_on_that_mean_the_same` in `tests/cluster/campaign/test_recognition.py` resumes samples that 0.6.0 and `b4ebbfcf` wrote. The analysis `member` is this bug.

## Cost

The classes are digested twice more, at the first restart after an upgrade.
