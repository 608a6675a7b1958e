# 4623

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A recording's CSV of `top` rounds ids above 2^53, and its plot draws padded rows as id 0. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
