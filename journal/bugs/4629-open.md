# 4629

State: open. Harm: promise. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Smaller untruths. A failing analysis that is no alert keeps "Alerts unknown". A refusal stays red after later replacements succeed. A healthy run with 8 s steps is "stalled" before its second. A job that is equally slow everywhere names five workers in 18 s, with advice that flips. A moving window's curve and waterfall put one peak at different z under one label, and a zoomed picture goes blank. A CSV that is saved while zoomed does not say so. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
