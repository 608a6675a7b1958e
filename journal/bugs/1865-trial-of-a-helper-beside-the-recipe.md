# 1865: A trial call of a helper beside the recipe resets its state

State: fixed. Harm: lost. Found by the tester of the late fixes to saved states. 0.5.0 has it too.

## How it showed

A helper in the recipe's folder added up its own running time in a dict, and the recipe tried it once at its top. The unedited recipe started afresh in the next batch job, since "its definition has changed".
It goes on without the trial call, or if the workers import the helper from their own path.

## Cause

A helper beside the recipe travels as a copy, with the values that its variables have by then, and those enter the definition. So do the recipe's own variables.

## Fix

Nothing tells a leftover from a setting any more. By [the one rule](../observed-reads.md), a state goes on while the recipe's inputs are unchanged, whatever a trial has left. If the trial leaves something else each time, such as a timing or random data, a new recipe is refused with that variable's name, and no state is lost.

## The partial fix of 0.6.0

This section and the cost below describe that release.

A function's digest leaves out what its own text proves that it cannot read, of the variables that it writes (`campaign/leftovers.py`):

| The function | What counts |
|---|---|
| First assigns it, or only stores in it or adds to it. | Nothing, unless it stores in an array, which compiled code may read, or catches that write's errors. |
| Reads a dict only by keys that it spells. | Those items. |
| First fills the whole array, by `W[:] =`, `fill` or NumPy's `out=`. | Its shape, type and order. |

A plain dict's keys count in any case ([1964](1964-edit-of-a-written-dict-is-missed.md)). The variable must be plain data that no other variable of its module shares. The rule needs no view of the whole program, since a function that does read the variable counts it in its own digest. The values still travel as they are, so no answer changes.
It holds for every function, so it also narrows [1454](1454-trial-call-still-resets-a-state.md) and [1864](1864-memos-go-along-with-a-namesake.md).

A state whose digest counted those values is recognised by tracing the recipe once more in the earlier way.

What remains is a leftover that differs between batch jobs and that the text may read: a timing in an object's attribute, or random trial data in a work array that is filled in parts or by another function.

## Test

`test_what_a_trial_call_leaves_in_a_helper_resets_no_state` and `test_a_new_state_is_refused_if_two_runs_of_its_file_differ` in `tests/cluster/campaign/test_recognition.py`.

## Cost

If a recipe has such a variable, its function runs once more in the run after an edit or an upgrade. The first row after the upgrade may note another `definition`.

## What did not work

Three rules that would cover more were rejected on paper, since each can give a wrong `ok`. Take `if REF is None: REF = x`, and a recipe that calls the function once to set that reference.

- Sending the import's values in place of the memos would drop the reference, which 0.5.0 sends.
- Leaving all memos out of the digest would miss a new reference.
- Leaving out what differs between two runs of the recipe would miss weights from an unseeded generator. It would also run the recipe's top twice.
