# 4123

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Kill one of three workers, and redistribute. "Short of workers: 2 of 3" becomes a green "healthy: 2 of 2". Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
