# 4204: Upgrade loses a state behind an enum

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A state that 0.6.0 saved starts afresh after the upgrade ("its definition has changed"), with the recipe untouched, if its function uses a dataclass that holds an Enum member: 10 since step 10 for 55 since 0. 0.6.0 itself resumes it, and no line of the changelog covers it. `adopt` is offered. From reading: 0.6.0 added a second digest of such classes (its campaign/definitions.py:137), and campaign/identity/earlier_releases.py:57 does not make that again.

## Fix

None has landed.

## Test

`tests/known/cases/operator/upgrade_loses_a_state_behind_an_enum.py`, as an expected failure.
