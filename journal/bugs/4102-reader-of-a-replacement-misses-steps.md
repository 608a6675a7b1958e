# 4102: Reader of a replacement misses steps

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the ranks redistribute within 6.5 s of `submit(dict, replace=True)`, whoever follows the new job silently misses its results: steps 14 to 75 of 100 (62, all accepted and published) never come, with no `ResultsMissed`. The reader has been moved on to the step at which the job was to begin in the old leg, and starts the next leg there, although the job begins earlier in it (client/recipes/dicts.py:84, client/run_job.py:212). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Cause

A dict's reader carried its position from the first leg into the next. That position was the replacement's planned first step, which lay past the leg's end.

## Fix

Rule 3 of [one record for each job](../one-record-for-each-job.md): a reader enters each span at the user's `start`, and carries no position over.

## Test

`test_a_dict_that_is_replaced_just_before_a_redistribution_hands_over_every_step` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
