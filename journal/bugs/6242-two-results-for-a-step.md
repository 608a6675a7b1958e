# 6242: A replacement reports steps as skipped that the old job has served

State: fixed. Harm: wrong. Found by [the generator](../one-generator.md).

## How it showed

A recipe was replaced just before a run's first step, and the ranks redistributed before the replacement was compiled. The old job gave the first leg's results, and the replacement later gave each of those steps again, as `skipped`.

## Cause

A recipe that comes before the first step owes the whole leg. That also held for a replacement, although its incumbent went on serving until the takeover.

## Fix

A replacement without a program owes nothing in a leg in which the job that it replaces has one (`spans._is_served_for`).

## Test

`test_a_replacement_from_before_the_first_step_owes_no_step_of_a_leg_that_its_incumbent_has_served` in `tests/simulated/jobs/test_borders.py`.
