# 5162: A dict's state mixes two versions of a module at a redistribution

State: open. Harm: wrong. Found by the tester `redistribution`, a model.

## How it showed

A dict's running sum uses a function from a module of `import_on_workers`. The analyst edits that file during the run, which changes nothing, until the ranks redistribute.
The sums then go 8, 16, 24, 32, 8032, 16032, all `ok` with `since=0`, and no reason says so (G7: definitions never mix). It repeated in 3 of 3 runs. The control, with the edit and no redistribution, passes.
A recipe with the same analysis notices, and starts afresh.

## Cause

Each leg's executors import the module anew. A dict's signature is a constant (protocol/restarts/dicts.py), and the check of 4116 covers only the tasks that a `map` or `scan` builds. A rebuilt compiled module should do the same, which I did not try.

## Fix

None has landed.

## Test

`tests/known/cases/leads/dict_state_mixes_two_versions_of_a_module.py`, as an expected failure.
