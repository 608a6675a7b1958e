# 5836: A dict's map still changes its meaning at a redistribution, through a base class's variable

State: fixed. Harm: wrong. Found by the tester `last`, a model.

## How it showed

X4, G7. A function for `map` sets `Model.gain` from a file, and its blocks call a method of a subclass that reads `self.gain`. The file is edited, and the rank redistributes. The total goes 0, 8, 1608, 4008 for 0, 8, 24, 48, as `ok`. An attribute of a module's function does the same, in one run.
It showed in 2 of 2 runs, of two scripts. The control, without a redistribution, passes. It is what remains of 5629, and no regression: f548b603 and b4ebbfcf do the same.

## Cause

From reading: `_members_of` (campaign/identity/meanings.py) lists `vars` of the class that it meets, and not those of the rest of its `__mro__`, nor a function's own `vars`.

## Fix

The variables of all of a class's own bases count, and so do a function's attributes.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_value_that_a_map_loads_into_a_module_or_a_class_is_kept` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: Two more forms of `test_a_value_that_a_map_loads_into_a_module_or_a_class_counts` in `tests/unit/campaign/test_transcripts.py`.

## Cost

None.
