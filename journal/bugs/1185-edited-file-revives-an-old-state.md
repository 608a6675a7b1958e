# 1185: An edited file sends a campaign back to a state of 0.5.0

State: fixed. Harm: wrong. Found by the second tester of upgrades.

## How it showed

A scan added up a gain of 1 that a function read from a file. 0.5.0 ran steps 0 to 4, and 0.6.0 steps 5 to 9. Then the gain became 1000. Step 10 gave 1005 as `ok`, since step 0. Its `reason` said that steps 5 to 9 were left out, but not that the file had changed. With all batch jobs under 0.6.0, it started afresh and gave 1000.

## Cause

A state of 0.5.0 has no digest of the files that it read, so it fitted any. The scheduler takes the latest state that fits, and so passed over the newer one that showed the change. Only a state of format 1 took on the signature of the states that have grown from it.

## Fix

A state of format 2 takes on the digests of the inputs, the packages and the blocks from the first later state that has grown from it.

## Test

`test_an_edited_file_resets_a_state_that_has_grown_from_an_older_one` in `tests/unit/campaign/test_upgraded_inputs.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
