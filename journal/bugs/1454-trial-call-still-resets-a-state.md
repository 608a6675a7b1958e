# 1454: A trial call at a recipe's top can still reset its state

State: fixed. Harm: lost. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A recipe tried a helper's function once. The state that 0.5.0 had saved started afresh, if the function wrote its work array through a view, or by `fill(WORK, x)`.
With a setting on an object that adds up its own running time, the state started afresh in the next batch job of one release too.

## Cause

The work array counts as a setting, as in [1369](1369-work-array-resets-a-state.md), and settings are part of a definition. An object with one setting counts whole, with all that its methods keep in it.

## Fix

Nothing tells a leftover from a setting any more. By [the one rule](../observed-reads.md), a state goes on while the recipe's inputs are unchanged, whatever a trial has left. If the trial leaves something else each time, such as a timing or random data, a new recipe is refused with that variable's name, and no state is lost.

## The partial fix of 0.6.0

This section and the cost below describe that release.

`graph/rules/own_code/writes.py` follows the text of the helper's functions over the real objects of the analyst's process: through arguments, results, closures, views, and local names that are assigned once.
So it knows which array `fill(WORK, x)` writes. `graph/rules/own_code/memos.py` then takes a difference from a fresh import for a memo if those writes can have made it:

| Write | It is the function's own |
|---|---|
| To an array, at indices that the text spells. | If no other element has changed. Above 1 MiB elements are not compared, and a write through an argument counts only as in the next row. |
| To an array in place, as `W /= W.sum()`, or through an argument in a loop over a range. | If the import leaves the array as zeros. Weights are scaled and masked in the same way. |
| Of a constant. | If the variable has that constant now. |
| To an attribute or a key, through an argument. | See [1453](1453-set-up-through-another-name.md). |
| Any other. | Always. |

A write to an array through an argument counts only if it is under no condition.

An object with a setting still travels whole. But the process that compiles the recipe keeps its own value of each attribute that the functions write and never read, such as a sum of timings.

The tester's chains `objwork`, `padview` and `passwork` now resume a state of 0.5.0, and `set_timing` resumes its own.

What remains is a write that no Python text shows: compiled code fills the work array, or the recipe's own function does. A memo or a work array that is written through an argument and under a condition is sent as well. The answers are right, but the state starts afresh once after 0.5.0, or in each batch job if the trial's data is random.
A leftover that its function provably cannot read no longer counts, even if it is sent ([1865](1865-trial-of-a-helper-beside-the-recipe.md)).
For the rest, the values cannot tell this from a setting. After `kernel(TABLE)` has filled a table of zeros, and after the analyst has filled it for `kernel(TABLE)` to read, the process is the same but for the machine code of `kernel`.
In the second case the state must start afresh, or it would mix two definitions.

The three testers' 170 cases of a helper and a script, on real clusters against the analyst's own process:

| | Right | Failed or refused | Wrong as `ok` |
|---|---|---|---|
| Before the fixes of 1452 to 1454 | 128 | 19 | 23 |
| With them, and those of 1773 to 1789 | 165 | 3 | 2 |

All five that remain did the same before. The two wrong ones take a value from the analyst's environment at import. Each of the third tester's three rounds found new bugs in these rules, so these cases are no proof.

## Test

`test_what_a_trial_call_leaves_in_a_helper_resets_no_state` and `test_a_new_state_is_refused_if_two_runs_of_its_file_differ` in `tests/cluster/campaign/test_recognition.py`.

## Cost

A helper with a work array is now imported in a second process, which it was spared if it had nothing else but constants. The code grew by some 900 lines.

## What did not work

The first fix left out only an array that overlaps one which a function writes by its name.

Three simpler rules were rejected on paper:

- Sending all that differs from a fresh import. `READY = True` would arrive without the set-up that a C library did, and every trial would enter a definition.
- Taking every write through an argument for a memo. `complete(OPTIONS)` and `clip(WEIGHTS)` would then hide settings that arrive today, which trades a new start for a wrong answer.
- Refusing the job when in doubt. 0.5.0 ran these programs, and gave right answers.

The first version of this fix hid 12 settings of a new set of 67 attacks, which the code before it had sent. It took `t = W[0]; t += 1` and `W[mask]` for views, `+=` on a tuple for a change, and every `setdefault` or constant through an argument for a memo.
So a write through another name now counts only on positive signs, and each widening of these rules needs the same comparison with the code before it.

Watching the trial itself was rejected on paper too. A change that is made during a call of a function which the analyses also call would then be a memo, and any other a setting.
But only `tailrace submit` is there from the import on, it would have to compare every variable around each such call, and `clip(WEIGHTS)` is both a setting and a function that analyses call.
