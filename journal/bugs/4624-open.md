# 4624

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`/metrics` says `healthy` and `running` while the page says "short of workers" or "stalled", and has no series for a worker that is gone. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
