# 1656: The recorder gives up its last save after a minute

State: open. Harm: promise. Found by the third tester of the operator's tools. 0.5.0 has it too.

## How it showed

The disk had room for rows, but not for a state of 16 MB. A minute after the run had closed, the recorder exited with code 1, although the manual says that it keeps trying.
The disk had room again after 75 s, and the last checkpoint was not saved. With room after 3 s it was.

## Cause

`_Saver.has_finished` raises a save's error once the command's end has waited `LONGEST_RETRY_S`, whatever the error is.

## Test

`test_the_last_save_is_tried_until_the_disk_has_room` in `tests/unit/campaign/test_last_save.py` is expected to fail.
