# 1727: A lower job's dead recorder holds back a higher priority

State: fixed. Harm: promise. Found by a tester of the campaigns' fixes.

## How it showed

A kept job of priority 5 skipped half of its steps while the recorder of one of priority 0 was dead.

## Cause

In the fix of [326](326-results-never-recorded.md), all of a coordinator's unrecorded results shared one room, so the higher job could have only one result under way.

## Fix

Each priority has its own share of that room.

## Test

`test_a_lower_priority_that_waits_for_its_recorder_leaves_a_higher_one_its_room` in `tests/unit/worker/test_results.py`.

## Cost

A lower job keeps what it held before the higher one came, so results can exceed their 5% by that much. While unrecorded results fill the room, jobs without a recorder keep only a tenth of it for their readers.

## What did not work

Nothing else was tried.
