# 5261: A state goes on after an edit to a `__call__` that has a library's decorator

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A model's `__call__` is under `@np.errstate(divide="ignore")`. Its body is edited between two batch jobs, from a gain of 1 to 100. The sum at step 9 is `ok` 505 since step 0, with no `reason`, where 500 since step 5 is right (G7, K7). It showed in both of two setups, and the control without the change passes. A `__getitem__` under `functools.cache`, and a `__call__` that is a `partialmethod`, do the same. The rows' `definition` does not change either.

## Cause

By reading: `_is_written` (campaign/identity/digests.py) counts an attribute that begins with two underscores only if it is a plain function whose code lies outside any library. A decorator's wrapper is neither, so the method's whole text and its variables are left out.

## Fix

[Details](../details-of-values.md) now count: among them is each special method with code that Python has not added, whatever wraps it.

## Test

The edits of a decorated, a cached and a partial special method of `test_an_edit_starts_a_state_afresh_and_the_same_text_goes_on_elsewhere` in `tests/unit/campaign/test_identity.py`.

## Cost

None.
