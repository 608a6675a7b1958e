# 5837: Each map takes seconds to build if a helper module has a large table

State: fixed. Harm: promise. Found by the tester `last`, a model.

## How it showed

U1. A helper module, which is copied, has a dict of 40,000 pairs. Building and submitting five maps whose blocks call it takes 7.7 s of the client's processor. One such map took 1.6 to 1.7 s in 3 of 3 runs of another script, against 0.04 s on f548b603.
The control, with 40 entries, takes 0.1 s. It is a regression from the fix of 5629: f548b603 takes 0.5 s, and b4ebbfcf 0.4 s. From reading, a worker spends the same time again at each redistribution.

## Cause

From reading: `_LocalDigests` (campaign/identity/meanings.py) walks each entry before and after each call. It lacks the short cut for plain data that 5757 gave to `_VariableDigests`.

## Fix

These digests take the short cut of 5757 too.

## Test

[An analyst's code is now traced once for each run](../traced-once.md). The walk is deleted, and its test with it. Five such maps took 0.8 s of the client's processor in one run, and 0.9 s on 0.7.0.

Up to 0.7.0: `test_a_map_does_not_walk_all_entries_of_a_copied_module` in `tests/unit/campaign/test_transcripts.py`.

## Cost

None.
