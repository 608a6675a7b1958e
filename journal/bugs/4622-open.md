# 4622: The dashboard keeps a replaced alert's peak

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

After `above=10` was replaced by 11 on a growing value, the table kept the peak 52.61 for 53.79.

## Cause

The worst step of a stretch was the one with the largest excess, although the excesses were over different levels.

## Fix

A replacement with another definition begins a new stretch, live and in a recording.

## Test

`test_an_alert_with_another_level_has_its_own_peak` in `tests/cluster/dashboard/test_dashboard_legs.py`.

## Cost

None.

## What else was tried or weighed

Comparing peaks instead needs to know on which side the level lies, and an `Alert` does not say.
