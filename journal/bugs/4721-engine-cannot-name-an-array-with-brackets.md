# 4721: The engine's lists cannot name an array with brackets

State: fixed. Harm: stops. Found by the tester `physicist`, a model.

## How it showed

An array with brackets in its name, `node_data[0]/values`, cannot be named in `Static` or `Ignore`: the simulation dies at step 1, told to name it there. The manual gives only `*` a meaning, but the lists go through `fnmatch`.

## Cause

The lists went through `fnmatch`, which gives `[`, `]` and `?` a meaning.

## Fix

A pattern is escaped, and only its `*` becomes a wildcard.

## Test

`test_only_a_star_has_a_meaning_in_a_list` in `tests/unit/native/test_engine_settings.py`.

## Cost

None that was measured.
