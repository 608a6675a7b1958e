# 5162: A dict's state mixes two versions of a module at a redistribution

State: fixed. Harm: wrong. Found by the tester `redistribution`, a model.

## How it showed

A dict's running sum uses a function from a module of `import_on_workers`. The analyst edits that file during the run, which changes nothing, until the ranks redistribute.
The sums then go 8, 16, 24, 32, 8032, 16032, all `ok` with `since=0`, and no reason says so (G7: definitions never mix). It repeated in 3 of 3 runs. The control, with the edit and no redistribution, passes.
A recipe with the same analysis notices, and starts afresh.

## Cause

Each leg's executors import the module anew. A dict's signature is a constant (protocol/restarts/dicts.py), and the check of 4116 covers only the tasks that a `map` or `scan` builds. A rebuilt compiled module should do the same, which I did not try.

## Fix

Rule 4 of [a job keeps its first build](../first-builds.md), which also has the cost and what remains. Later legs import the text that the file had at the submit.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_dict_keeps_the_text_of_a_module_that_workers_import` in `tests/cluster/client/test_rebuilt_jobs.py`.

Up to 0.7.0: `test_a_dict_keeps_the_text_of_a_module_that_workers_import` in `tests/cluster/client/test_rebuilt_jobs.py`. `test_a_module_that_is_too_large_to_go_along_must_stay_as_it_is` in `tests/unit/campaign/test_transcripts.py` tests the digests, but not with a compiled module.

A reviewer, a model, left out the texts and the digests in turn: the first test then lost its job at the broken edit (with only the valid edit the sums were 1, 1001, 2001 and 3001), and the second got no error.
