# 5470: A directory that is moved across a redistribution gets `missed` rows that the cluster still has

State: fixed. Harm: lost. Found by the tester `recipes`, a model.

## How it showed

As in 5123, `cp -a kept large` comes after step 3, and the copy takes the directory's place after step 11. The simulation redistributes after step 7. Steps 4 to 7 are then recorded as `missed` ("the run before the restart ended before this result was recorded"), and the recorder exits with 0, while a client can still read them all (K1, K2). It showed in both of two setups, and with a restart on the same cluster. The control without the redistribution passes.

## Cause

By reading: the later leg's follower notices the loss first, and marks the gap before its first step as missed. `Keeper._mend` then finds a row for the earlier follower's last step, since `_has_lost_rows` asks `has_row` and not `has_result`.

## Fix

The check asks for the last result that was written, and not for a row, which a later leg may have added as `missed`.

## Test

`test_rare_rows_and_captures_that_an_older_copy_lacks_are_fetched_again`, with legs, in `tests/cluster/campaign/test_recorder_backlogs.py`.

## Cost

None.
