# 11010: A recorder that is run again takes `missed` rows for results that were told

State: fixed. Harm: untold. Found by the tester of the record, a model, as a relative of [11001](11001-a-restarted-recorder-tells-no-firing.md).

## How it showed

A slow alert was behind at a redistribution, so the recorder wrote `missed` rows for its steps, and went on with the next leg. It was killed, and one of those steps fired. Run again, it filled in the row and told nothing.

## Cause

The fix of 11001 took every step before the last row for history.

## Fix

A result whose row is `missed` is news too.

## Test

`test_a_recorder_that_is_run_again_tells_of_a_firing_whose_row_was_missed` in `tests/cluster/cli/test_notify.py`. The tester's script passes.

## Cost

None.
