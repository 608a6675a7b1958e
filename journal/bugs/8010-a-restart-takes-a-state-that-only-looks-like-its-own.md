# 8010: A restart without `follows` takes a state that only looks like its own

State: partly fixed. Harm: wrong. Found by the reader of the journal, a model.

## How it showed

The checkpoint came from a run that no cluster had seen. The restart went on from the only candidate's state, and nothing said so.

## Cause

Such a restart makes the very same calls as one from the candidate's own checkpoint: the same name, step, time and arrays. So no rule on those calls can tell the two apart. Only `follows` can.

## Fix

The first value of each analysis with state names the run that was taken, whenever the restart has not named it. The value itself is still wrong in that case.

## Test

`test_the_first_value_names_a_parent_that_was_inferred` in `tests/cluster/campaign/test_between_runs.py`. The test after it shows what is left, as an expected failure.

## Cost

Every restart without `follows` has a `reason`, so a reason alone no longer shows trouble. The tests and judges take this remark out with `tests.reasons.without_parent`, or it would excuse a lost state.

## What did not work

Starting afresh without `follows` would reset every campaign of an ADIOS2 code, which cannot pass an id.
