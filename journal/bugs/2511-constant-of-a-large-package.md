# 2511: A changed constant of a group's large package is mixed into a state

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A recipe took a mass from a package of 120 files. That was edited and installed again with `pip install .`, and the state went on. Version 0.6.0 started afresh.

## Cause

A package of over 100 files was no input, and equal inputs overrule the digest.

## Fix

A package that did not come from an index is an input at any size, by the hashes that its installer has recorded for its Python files.
That left the package's functions, and constants that a step looks up in it: 1,086 for 1,300. So a state now keeps a digest of those hashes for each such package that its functions use.
Any edit of the package under one version resets that state, even one of a comment.
At first the look-up of a version imported modules between two traces. They passed for inputs of the second, and reset a state on another processor, so they are now left out.

## Test

`test_a_change_is_noticed_though_no_other_input_has_changed` and `test_a_function_of_a_large_package_counts_by_what_its_installer_has_recorded` in `tests/cluster/campaign/test_observed_reads.py`.

## Machine code

At first that did not count, since nothing tells a group's edit from a SciPy that a site has built for each processor. Comparing only builds in one folder, or for one processor, would each miss some edits.
So it now counts for every package from no index, except seven libraries that are named. Another library that a site builds anew resets a state needlessly, and the `reason` names it.
A large package from an index or from conda is a library, which by the manual's rule is no input at any version. `test_what_counts_of_a_large_package_that_was_built_from_source` is in `tests/unit/campaign/test_identity.py`.
