# 1942: An I/O error as a batch job starts still ends the recorder

State: fixed. Harm: stops. Found by the fourth tester of the operator's tools. The fix of [1645](1645-one-failed-read-costs-a-batch-job.md) missed it.

## How it showed

The disk gave `EIO` for the first 6 s of a batch job. `submit --keep` exited 1 at once, so every step of that job was skipped.

## Cause

Three more reads had no second try: of the last recorder's lease, of the saved captures' sizes, and of a directory that the job had been saved in before.

## Fix

They wait for the disk too. The path is resolved only after the first of them, since `resolve` takes a link that it cannot read for a folder.

## Test

The last two tests in `tests/unit/campaign/test_failing_reads.py` fail without the fix. The third read has none. The tester's case passes.

## Cost

A directory that stays unreadable now holds the command, with a warning, where it ended it.

## What did not work

Running the whole command again after any such error was rejected on paper. The first try removes the killed recorder's lease, so the second would replace a job whose results are not yet recorded.
