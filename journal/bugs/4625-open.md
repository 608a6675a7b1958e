# 4625

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Replace a recipe by one without its firing alert, and put the alert back. The unwatched steps between are drawn as firing, and the banner is green for a moment. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
