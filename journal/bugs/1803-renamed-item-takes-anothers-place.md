# 1803: An item of a state takes another's values if a third is renamed

State: fixed. Harm: wrong. Found by the developer of partial states, who read the code behind [1780](1780-reordered-item-was-never-kept.md).

## How it showed

Under `version=1`, a state `{a, b}` became `{b, c}`. Then `b` went on from the values of `a`: 761.6 for 9.24, as `ok`. In a unit test, the fields of a named tuple were exchanged when they were reordered.

## Cause

If any key was gone, all of that scan's items went by position. A named tuple always did.

## Fix

If an item has moved while another was renamed, or while its own shape changed, the analysis starts afresh and says why. Renaming alone still goes on. A named tuple goes by its fields' names.

## Test

`test_an_item_of_a_state_is_not_taken_for_another` and `test_the_fields_of_a_named_tuple_go_on_by_their_names` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

None that was measured.
