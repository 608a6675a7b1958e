# 4134: Replaced job calls the run aborted

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A dict's job that is being replaced as the ranks redistribute ends with `ending == "aborted"` ("cannot be compiled again ... submit it as a recipe"), though nothing failed and the run closes cleanly. `open` marks every dict that did not become a recipe as left behind, also a replaced one (scheduler/jobs/registry.py:134). The tester `record` found it too.

## Cause

Two places judged a dict at a leg's end. The second called every dict that the first had passed over too large.

## Fix

Rule 2 of [one record for each job](../one-record-for-each-job.md): one function decides, and gives that reason only to a dict without a transcript.

## Test

`test_a_dict_that_is_replaced_just_before_a_redistribution_hands_over_every_step` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
