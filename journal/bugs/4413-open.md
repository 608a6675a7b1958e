# 4413

State: open. Harm: stops. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Called 3585 in the refused work. Four analyses that each move a whole field take a worker past the limit that their refusal named: 7 of 24 runs, up to 608 MB for 572. `NOTES.md` has the measured causes. Test: `test_analyses_that_each_move_a_whole_field_keep_to_the_limit_that_their_refusal_names`, which misses most overruns.

## Fix

None has landed.

## Test

None yet.
