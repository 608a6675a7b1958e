# 4124

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A dashboard that starts after 41 redistributions says "fired on 359 steps" for 608, with no note that earlier results are gone. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
