# 1944: States that are put back from a backup hide the later rows

State: fixed. Harm: lost. Found by the fourth tester of the operator's tools.

## How it showed

`job.save` made a backup after steps 0 to 19. A second batch job recorded steps 20 to 39. Then the backup took the place of the directory's `states`, and a third job went on from step 40.
`open_results` now showed steps 20 to 39 as `missed`, even for an analysis without a state.

## Cause

The backup's history lacks the second run, so the third was noted as following the first. The recording took that over, which made the second an abandoned branch.

## Fix

Where a run begins after a gap in the history, the recording has it follow its own runs that fill that gap (`recording/manifest.py`). Without a gap, the runs that the history lacks stay hidden.

## Test

`tests/unit/campaign/test_backups.py`. Its first three cases fail without the fix. The tester's case passes.

## Cost

None. The states still lack those steps, and say so.

## What did not work

The first fix followed only runs that began after the known one's end, for fear of trials. That missed the usual restart from a checkpoint ([2101](2101-backup-after-a-checkpoint-hides-rows.md)).
