# 5071: Rows of an earlier release stay `missed` after their file is restored

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

One chunk of an alert that 0.6.0 had recorded was cut short. The recorder named it, was stopped, and the file was put back from a backup, bit for bit. All ten rows stay `missed` for good, "peak/c.0 is damaged, incomplete or missing", and `fired` is None at the five steps where it fired (K3, U2). A chunk has up to 1,024 rows. It repeats every time. The control, which restores the file before a recorder sees it, passes.

## Cause

New with 15c5ca7d. A recorder writes `tailrace_damaged_rows` as it starts, and `_check_noted_rows` (recording/store/checked.py) never looks again at a noted row that has no checksum. It could once the file is there and decodes, unless the recorder has written that file anew.

## Fix

Such a chunk counts as restored if it decodes, unless it is all blank and its file is gone or may have been written anew.

## Test

`test_rows_without_checksums_are_whole_again_once_their_file_is_restored` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

None.
