# 4124: A late dashboard counts too few firings

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

A dashboard that started after 41 redistributions said "fired on 359 steps" for 608, with no note.

## Cause

It listed only the programs that the cluster retained, so it did not know of the others.

## Fix

A span whose program is forgotten counts as missed results, and one that had none as skipped steps.

## Test

`test_a_dashboard_that_starts_late_says_that_the_first_legs_are_gone` in `tests/cluster/dashboard/test_dashboard_legs.py`.

## Cost

None.
