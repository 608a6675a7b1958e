# 1726: A replacement leaves out the steps that wait for a recorder

State: open. Harm: lost. Found by a tester of the campaigns' fixes.

## How it showed

The recorder was dead for 33 s, so a large scan was suspended at step 7. The command was run again with `--replace` during the run. The old job then finished the accepted steps 7 to 26, but the new one went on from step 6: 122 for 452. Its first `reason` says so.

## Cause

Since the fix of [326](326-results-never-recorded.md) such an analysis counts as hanging, and a replacement does not wait for one that hangs.

## Fix

None yet. Run the command without `--replace` first, which is exact.

## Test

`test_a_replacement_counts_the_steps_that_waited_for_the_recorder` in `tests/simulated/jobs/test_recorders.py` is expected to fail.

## Cost

None that was measured.

## What did not work

There was no time for an attempt. The command could record the old job until it has caught up, and only then replace it.
