# 1634: A curve that turns negative is drawn as positive

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

A Gaussian got the logarithmic scale by itself. When it later dipped to -0.47, the untouched page drew a hump there, with no mark. 0.5.0 has it too.

## Cause

The first plot chose the scale for good, and that scale shows magnitudes.

## Fix

Unless the viewer has chosen it, the scale is linear while a negative value is in view. If they have, the plot says `magnitudes`.

## Test

`test_a_curve_that_turns_negative_leaves_the_logarithmic_scale_or_says_that_it_shows_magnitudes` in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

None that was measured.

## What did not work

It left out the curve's history ([1638](1638-negative-history-is-drawn-as-positive.md)).
