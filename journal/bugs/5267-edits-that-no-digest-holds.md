# 5267: A state goes on after an edit to a default of an installed closure, a field's metadata, and other values that no digest holds

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

The recipe calls `filters.amplifier(GAIN)` of the group's installed package, which returns `lambda u, gain=gain: ...`. `GAIN` is edited from 1 to 100 between two batch jobs. The sum at step 9 is `ok` 505 since step 0, with no `reason`, where 500 since step 5 is right (G7, K7). It showed in both of two setups, and the control without the change passes.

The case has four more forms: a dataclass field's `metadata`, an attribute of a metaclass, one that is set on an enum's member, and a DataArray's `encoding`. Three were seen once, with no case: the signature in `numba.njit(SIGNATURE)(f)`, a class' `__annotations__`, and a value that a helper's module-level `__getattr__` takes from a file that its import has read.

## Cause

By reading: campaign/identity/digests.py holds less than what is copied to the workers. `_parts_of_function` gives a library's function its closure, but not `__defaults__`, `__kwdefaults__` or its attributes. `_parts_of_class` has no metaclass, annotations or metadata. An enum's member has only its name and value, a Numba function only what it wraps, and a module only the names that are in its dict.

## Fix

[Details](../details-of-values.md) now count, in each of the eight forms. Two lambdas of one installed function were a ninth.

## Test

The edits from a field's metadata to a module's `__getattr__` of `test_an_edit_starts_a_state_afresh_and_the_same_text_goes_on_elsewhere` in `tests/unit/campaign/test_identity.py`.

## Cost

An edit to a class' annotation resets the states that use the class.
