# 9207: A member whose state was saved by hand restarts without it

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The sum was 145 for 190 after a restart under the member's name.

## Cause

Nothing remembered where the state had been saved.

## Fix

The member's report notes the directory for each job, and its next cluster resumes from there.

## Test

`test_a_state_that_is_saved_by_hand_costs_no_result_and_comes_back` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
