# 4301: A full disk drops a capture for good

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

While a tmpfs had no room for a capture of 48 MB a step, the recorder said "is not saved: No such file or directory", confirmed the capture to the workers, and later exited 0.

## Cause

Zarr's threads went on writing after the first ENOSPC, so the clean-up's `rmtree` raised another error in its place. The recorder took any `OSError` outside a list of six for final, because its own quota raised one too. The test of bug 327 replaced `save` as a whole, and so never met the clean-up.

## Fix

The clean-up raises nothing. The quota has an error of its own, and a capture is tried again after every `OSError`. Each try first removes what earlier ones have left. The folders above a capture are now synced too.

## Test

`test_a_failure_of_the_clean_up_does_not_hide_a_full_disk` in `tests/unit/client/test_captures.py`, and `test_a_capture_waits_for_the_disk_however_long_it_is_full` in `tests/unit/campaign/test_storage.py`.

## Cost

If `captures/` cannot be written, its analysis waits until somebody mends that.

## What did not work

Nothing else was tried.
