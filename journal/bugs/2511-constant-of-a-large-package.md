# 2511: A changed constant of a group's large package is mixed into a state

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A recipe took a mass from a package of 120 files. That was edited and installed again with `pip install .`, and the state went on. Version 0.6.0 started afresh.

## Cause

A package of over 100 files was no input, and equal inputs overrule the digest.

## Fix

A package that did not come from an index is an input at any size, by the hashes that its installer has recorded.

## Test

`test_a_change_is_noticed_though_no_other_input_has_changed` in `tests/cluster/campaign/test_observed_reads.py`.

## What remains

A *function* of such a package counts by its name, as in 0.6.0, and the manual now gives that limit. Nothing tells a group's package from a SciPy that the site has patched.
