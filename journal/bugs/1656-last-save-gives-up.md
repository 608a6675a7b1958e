# 1656: The recorder gives up its last save after a minute

State: fixed. Harm: promise. Found by the third tester of the operator's tools. 0.5.0 has it too.

## How it showed

The disk had room for rows, but not for a state of 16 MB. A minute after the run had closed, the recorder exited with code 1, although the manual says that it keeps trying.
The disk had room again after 75 s, and the last checkpoint was not saved. With room after 3 s it was.

## Cause

`_Saver.has_finished` raised a save's error once the command's end had waited `LONGEST_RETRY_S`, whatever the error was.

## Fix

It keeps trying while the error is that of a full or failing disk, as it does for rows. The workers write the states, so their answer now says whether their error is of that kind.

## Test

`tests/unit/campaign/test_last_save.py` has both kinds of error. `test_a_save_that_fails_leaves_the_one_before_and_one_that_loses_a_worker_goes_on` in `tests/cluster/campaign/test_campaigns.py` demands that a worker's full disk is known as one. The tester's case now saves its last checkpoint.

## Cost

The command does not end while the disk stays full. The Slurm script still ends it after `FINISH_S`.

## What did not work

Never giving up was rejected on paper: with a directory that the workers do not share, the command would hang in place of exiting.
