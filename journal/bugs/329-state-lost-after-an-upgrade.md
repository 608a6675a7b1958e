# 329: An upgrade of NumPy or Python starts states afresh

State: fixed. Harm: lost. Found by the environment's tester.

## How it showed

From NumPy 2.1 to 2.2, every state behind a ufunc started afresh. From Python 3.11 to 3.15, so did those of a function with an `import`, or a dataclass.

## Cause

A ufunc has a module only since NumPy 2.2, so it took another branch. Python 3.15 adds `is_lazy=0` to an import's syntax tree, and makes `dataclasses.MISSING` a sentinel.

## Fix

Each has one form now. Since that changes some digests, the compiling worker checks whether a state of 0.5.0 fails to match. If so it runs the recipe again with that release's rules, and renames the states that match under those.
Of 42 kinds of value, all now have one digest under Python 3.11, 3.13 and 3.15 and NumPy 2.1 and 2.4. With the earlier rules they have the digests of 0.5.0, wherever those served on another cluster.

## Test

`test_digests_are_the_same_under_every_version_of_python_and_numpy` and `test_a_state_of_0_5_0_goes_on_though_its_digest_is_made_in_another_way_now` in `tests/unit/campaign/test_identity.py`.

## Cost

A campaign of 0.5.0 needs one restart under this release before such an upgrade. An object of a library counts by its pickle, which its makers may still change.

## What did not work

Keeping the digests of Python 3.11 and the new NumPy as the one form needs no second pass, but would have reset the campaigns that 0.5.0 began under the others.
