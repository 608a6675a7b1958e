# 4122

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Keep an alert firing beside a quiet one, and redistribute 30 times. The banner turned grey 12 times and green 3 times, for up to 1 s. It must stay red. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
