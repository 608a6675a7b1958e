# 5035: A log whose files were emptied is never put right, and the next worker's crash stops everything

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

The contact file and the log's files were truncated, as by a restore that fails after opening them. After 8 s the contact file was still empty, and the status said `healthy`. Then one of three workers crashed, and no step was accepted in 30 s. A new scheduler exits with "the log cannot be read: Input data was truncated". That is against G8 and operations.md ("If the contact file or the log is removed, overwritten ... puts it right within 2 s"). It showed in 2 of 2 runs. The control, which removes the same files, passes.

## Cause

`LogFolder.read` raises if the file with the highest number does not decode, and `restore` and `append` both begin with it (scheduler/leadership/folder.py). `mend` swallows that error before it reaches the contact file.

## Fix

A last file that has been cut short counts as lost, and appends go behind it. If a further file exists, the listing was merely stale, and the operation is tried again.
A whole file that is no entry still stops the reader, since another release may have written it.

## Test

`test_the_log_goes_on_behind_files_that_were_cut_short` in `tests/unit/scheduler/test_leadership_log.py`.

## Cost

None.
