# 5262: A state goes on after an edit to the unit of an Astropy or unyt quantity

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A function uses the constant `1.0 * units.cm`, which is edited to `1.0 * units.m` between two batch jobs. The sum mixes both: `ok` 306 since step 0, with no `reason`, where 300 since step 6 is right (G7, K7). It showed with the real Astropy 8.0.3, under `apply` and `map`, and with unyt 3.2.0. An edit from `np.array` to `np.matrix` is missed too. The case has a small class of its own in their place. It repeats every time, and the control without the edit passes.

## Cause

By reading: `_parts_of_array` (campaign/identity/digests.py) serves every subclass of `ndarray`, and holds neither its class nor its attributes.

## Fix

[Details](../details-of-values.md) now count: the class and the attributes of an array's subclass.

## Test

The edits of an array's unit and class of `test_an_edit_starts_a_state_afresh_and_the_same_text_goes_on_elsewhere` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What else was tried or weighed

The first try digested the unit as it pickles. With the real Astropy and unyt that digest changed once the unit had been used, since both keep caches in it, and a recipe would have been refused for differing between two runs. A unit now counts by its name and its size in base units.
