# 4509

State: open. Harm: hole. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Whoever can alter the traffic between workers can run code on them with no token, and ranks' data can be forged, since XXH3 is no MAC. operations.md admits it, and the README says only "not encrypted". From reading.

## Fix

None has landed.

## Test

None yet.
