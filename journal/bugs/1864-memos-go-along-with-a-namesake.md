# 1864: A setting with the name of a result takes all memos along

State: fixed. Harm: lost. Found by the tester of the late fixes to saved states. The fix of [1786](1786-flag-arrives-without-its-table.md) caused it.

## How it showed

A recipe set `helper.O["gain"] = 3` and tried the helper, which did `out = {}; out["gain"] = ...` and kept a timer or a work array. The unedited recipe's state started afresh at every restart, with a reason. The counter of an unrelated helper in that recipe reset a state of 0.5.0.

## Cause

A setting counts as a possible flag if any function stores under its name, in whichever object. Then the memos of all the recipe's helpers go along, and enter the definitions.

## Fix

Nothing tells a leftover from a setting any more. By [the one rule](../observed-reads.md), a state goes on while the recipe's inputs are unchanged, whatever a trial has left. If the trial leaves something else each time, such as a timing or random data, a new recipe is refused with that variable's name, and no state is lost.

## The partial fix of 0.6.0

This section and the cost below describe that release.

A store does not count if it goes into a dict that the call makes and only indexes (`Definition.scratch`), since no setting can have come from there. The tester's recipe resumes as it did before the fix of 1786, from states of this release and of 0.5.0. The 31 cases of the third tester of analysts' code that were rerun still pass.

## What remains

The memos still go along if the result is handed on whole or is another kind of object, and if the setting really may be a flag. They no longer enter the definition if their function cannot read them, as with a sum of timings or a work array that it first fills whole ([1865](1865-trial-of-a-helper-beside-the-recipe.md)). With any other memo that differs between batch jobs, the state starts afresh and says so.

## Test

`test_what_a_trial_call_leaves_in_a_helper_resets_no_state` and `test_a_new_state_is_refused_if_two_runs_of_its_file_differ` in `tests/cluster/campaign/test_recognition.py`.

## Cost

None was measured.

## What did not work

Three wider rules were rejected on paper, since each can send a flag without its table, and so give a wrong `ok`:

- Leaving out every new dict. It may reach a module's variable by `state.update(new)`.
- Sending only the memos of the flag's own module. The table may be in another.
- Keeping back the memos whose names no function reads. They may be read by `values()` or `**`.
