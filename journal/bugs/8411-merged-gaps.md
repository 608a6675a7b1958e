# 8411: From the ninth gap on, a value names steps that it has

State: fixed. Harm: wrong. Found by the tester of operations, a model.

## How it showed

After ten replaced clusters, a `reason` said that the value lacked the steps from 10 to 129. It had 81 of them.

## Cause

Beyond eight gaps the two oldest become one range, and nothing recorded that.

## Fix

Such a range is flagged, and reads `some steps in the range 10 to 129`. In a state of an earlier format, the first of eight gaps is worded so too. If a rollback under 0.8.0 has since shortened that list, nothing shows that it was full.

## Test

`test_gaps_that_are_named_as_one_say_so_also_after_a_save_and_a_rollback` in `tests/unit/campaign/test_new_clusters.py`.

## Cost

Saved states have format 8, which 0.8.0 cannot read.

## What did not work

The first wording was `some of the steps from 10 to 129`. It contains the words of a whole gap, so the tester's script still read it as one, as any user's would.
